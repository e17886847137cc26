# Bug 554: `_watch_lost` ran after its watch had ended

Found by an independent tester.

**How it showed.** A light's handler called another object, unwatched its old target and recorded a new one. The old target was deleted during the call. `_watch_lost` waited behind that handler's claim,
ran after it, and cleared the new target, 10 times of 10. 62b93f0 did the same. If the handler set the same watch again, the loss was told twice.

**Cause.** A watch's run that is still in its first turn is dropped when the watch ends. That rule looked only at runs with a view.

**Fix.** Such a `_watch_lost` is dropped too, if its watch has ended or been set again (`is_loss_outdated` in `world`'s `owner/watches.rs`). A watch that is set again tells its own loss.
A timer that a script has given that name is left alone.

**Test.** `crates/cli/tests/bugs/watches-ended-by-a-holder.test.luau`. Its first two cases failed before the fix.

**Cost.** None.

**Independent review.** On real processes, 144 losses waited for a handler that kept, ended or set the watch again in twelve ways: with no fault, a failover and a deploy. No loss that was owed went untold.
None was told late, except by a `_watch_lost` that had begun before the change and then slept. The build before the fix told too many in 71 of 144.
