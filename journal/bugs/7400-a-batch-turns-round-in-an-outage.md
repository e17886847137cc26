# Bug 7400: a batch's calls ran in reverse after a second with no owner

**Fixed** before any release had batches. A batch had 300 events of one avatar for one object, whose owner and a follower were down for 1.5 s. Every event applied once and was answered with success, but 128 of them ran before the one on the line above.

**Cause.** The gateway gives each call up after a second, and tries it again in another session. A call that has reached no owner takes its place only then. The calls were woken in their order. But Tokio lets a task make only 128 steps at a time, puts off the rest, and wakes those in reverse.

**Fix.** A batch's calls are exempt from that budget. A batch has 1,000 at most.

**Left.** An owner may appear in the instant between the ends of two calls' first tries. The later call would then reach it first. That was reasoned, and not seen.

**Tests.** `calls_keep_their_order_while_their_shard_has_no_owner`, in `crates/cli/tests/http/batches.rs`, and the history check's `batches-keep-order`.
