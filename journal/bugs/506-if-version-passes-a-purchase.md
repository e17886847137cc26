# Bug 506: `if_version` matched a version that an answered purchase had ended

**How it showed.** Found by an independent tester, on real processes. One caller read an avatar, bought with all its coins, and then wrote with the version that it had read. The write passed, 10 times of 10 at 40 ms. The list of the avatar's transfers lacked the purchase too.

**Cause.** A purchase is answered once its verdict is saved. The buyer's owner then has only a hold, and the old version. Reads of items, deletes and burns waited for the verdict, and these did not.

**Fix.** A client's write whose `if_version` matches waits for the verdicts of the object's holds, and so does a list of transfers. If the client's later requests have stood behind the write for 25 ms, it gets `conflict`.
A script's write gets `conflict` at once. If it waited, its sender's later letters would pass it.
A request that has waited is now also checked again for private fields that it would erase.

A first version made the list as soon as the verdict came. Many waiting lists would then have scanned the shard in one step, so each goes back into its queue.

**Test.** `stories/undecided.rs`. The story of transfers across a restore used the short list to show that a verdict was on its way, and now uses the wait.

**Cost.** These requests now wait for a failed stall, as a count does ([bug 94](94-waits-forced-by-order.md)). The two kinds of `conflict` above can come for a trade that is then given up.

**Independent review.** On real processes at 20 ms, with ten kills and pauses, 3,396 answered purchases were each followed by guarded writes, mints or burns, or by a list. None passed, and all 371 lists had the purchase. Without the fix, clients' writes passed in 116 of 140 rounds. Scripts' writes were refused with and without it, so that part rests on its story.
After 1,118 trades that were given up, two writes got the documented `conflict`, both a script's. In four rounds with a paused stall, guarded writes and 160 lists waited at most 0.6 s, a key applied once, and plain writes did not wait. No fault was found.
