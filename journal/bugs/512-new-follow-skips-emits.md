# Bug 512: a new follow skipped emits, and did not say so

**How it showed.** Found by an independent tester, on real processes. A follow that began within a round trip of the last one's end had a gap in its emits, 20 times of 20, in Rust and over HTTP. So did a follow with a `peek` just after it, 30 times of 30.

**Cause.** Views and emits of the old follow were still on their way, and were taken for the new one's. The owner had dropped what came between the two.
A peek's older view became the first view, though the emits after it were never sent.

**Fix.** The owner acknowledges each `Follow` by its number, and the client takes nothing before that. A peek's view waits for the owner's first view, and replaces it only if it is newer. While a follow is interrupted, `Missed` comes again after a peek's view.

Reading found two relatives. A follower that had had an emit but no view was not told of a reset. And one that joined twice before its first view got that view as of its first joining.

**Test.** Four in `crates/client/tests/session/reads.rs`, from `a_new_follow_takes_nothing_that_was_sent_for_the_one_before` on. `a_follower_that_joins_twice_before_its_first_view_misses_no_emit_after_that_view` in `stories/followers.rs` has the second joining, and fails without its fix.

**Cost.** One more message on the wire for each `Follow`.

**Independent review.** On real processes, the case with a peek is fixed: 0 of 10. **The first case was not fixed by 7c7f3a84.** A follow 10 to 15 ms after the last one's end still had an unmarked gap at 40 ms, 10 times of 10 each in Rust, over HTTP, and through another node. It had none 300 ms later, or while a third follower stayed.
The owner keeps an emit if the object has a follower at its turn, and sends it to whoever follows once it is saved. So a newcomer gets the last follower's unsaved emits, after `Following`, and then lacks those that nobody followed.

**Second fix.** The first case had been checked only against a stand-in for the owner, which saves nothing. An emit now carries the number of the object's unbroken spell of followers, and is sent only within that spell.
`a_follower_that_comes_just_after_the_last_has_left_hears_no_gap` in `stories/followers.rs` fails without that.

**Independent review of the second fix.** On real processes with b92f5080, a watch that began 15 ms after the last one's end had no gap in 10 runs on the same node, or in 10 on another. Nor had 124 random streams at 150 ms, or about 29,000 emits through upgrades, splits and failovers. These were all over HTTP.
