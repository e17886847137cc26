# Bug 512: a new follow skipped emits, and did not say so

**How it showed.** Found by an independent tester, on real processes. A follow that began within a round trip of the last one's end had a gap in its emits, 20 times of 20, in Rust and over HTTP. So did a follow with a `peek` just after it, 30 times of 30.

**Cause.** Views and emits of the old follow were still on their way, and were taken for the new one's. The owner had dropped what came between the two.
A peek's older view became the first view, though the emits after it were never sent.

**Fix.** The owner acknowledges each `Follow` by its number, and the client takes nothing before that. A peek's view waits for the owner's first view, and replaces it only if it is newer. While a follow is interrupted, `Missed` comes again after a peek's view.

Reading found two relatives. A follower that had had an emit but no view was not told of a reset. And one that joined twice before its first view got that view as of its first joining.

**Test.** Four in `crates/client/tests/session/reads.rs`, from `a_new_follow_takes_nothing_that_was_sent_for_the_one_before` on. The second joining has none.

**Cost.** One more message on the wire for each `Follow`.
