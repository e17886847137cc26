# Bug 2411: a restored transfer's answer can name too low a version

**Open.** Found by a review of [bug 2403](2403-transfer-names-a-later-version.md).

**How it shows.** A backup catches a keyed transfer after its verdict and before its answer. After the restore, a resend gets a `to_version` that is lower than the transfer's. The items are right.

**Cause.** The giver's shard writes the key's outcome, and knows only the number of the receiver's hold.

**Why it is open.** The backup would have to join that key to the receiver's page. That was not tried, for lack of time.

**Tests.** The last in `stories/transfers_versions.rs`, which is marked.
