# Bug 2411: a restored transfer's answer named too low a version

**Fixed.** Found by a review of [bug 2403](2403-transfer-names-a-later-version.md).

**How it showed.** A backup caught a keyed transfer after its verdict and before its answer. After the restore, a resend got `to_version` 8, though a view of version 9 had lacked the items.

**Cause.** The giver's shard writes the key's outcome, and knew only the number of the receiver's hold.

**Fix.** The backup says that the version is unknown. The restore names one above every version in the backup, and below every restored object's. So every view that reaches it shows the transfer, and as an `if_version` it passes over nothing.

**Weighed.** To join the key to the receiver's page. If the receiver had not applied the transfer by the cut, there is no version to find. The marked test had asked for the old world's number, and so covered only the other half.

**Cost.** That `to_version` is in no row of the receiver's list of transfers.

**Test.** The last in `stories/transfers_versions.rs`.
