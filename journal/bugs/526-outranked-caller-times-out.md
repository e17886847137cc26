# Bug 526: a caller waited for its callee's unrelated call, and timed out

Found by an independent tester. It came with the ranks of [bug 173](173-conflict-after-letting-go.md#keeping-first-calls-from-forming-a-circle), and no release has it.

**How it showed.** With no fault and no circle, a shop's call to a bank took 1.2 s in place of 0.3, while the bank was waiting for a slow clerk. With `timeout_ms = 10000` on the call, the request itself timed out.

**Cause.** Any holder of the gate with an earlier rank counted, however long ago it had called. The wait lasted for half of the call's timeout, whatever time the request had.

**Fix.** A circle of first calls forms only while they are on their way. So a holder counts for one grace after its call, which is 100 ms or three round trips. The whole wait ends after two graces, or a quarter of the call's or the request's time.

**Test.** `crates/cli/tests/bugs/calls-to-a-held-object.test.luau`, whose two cases failed before the fix.

**Cost.** A circle can form if an earlier caller's call is slower to arrive than that. It is then parted as any other.
The ranks still slow peers that all call each other. In one run of the tester's load, ten peers 40 ms apart each counted and called another twice. At 10, 20 and 30 requests a second the medians were 469, 582 and 681 ms.
They were 343, 335 and 446 ms before the ranks, and 472, 939 and 1,348 ms before this fix. At 40 a second, 4 of 320 requests got `overloaded`.

**Independent review.** On real processes, the first case took a median of 300 ms with a busy bank, and 319 with an idle one. Five peers 10 ms apart then called each other in five shapes, with second calls, calls back and locks.
All 2,036 requests succeeded, the slowest in 0.63 s, and the counts agreed. In that one run, on a busy host, peers that call twice finished 269 requests, against 479 on dbaeb58 and 517 on 62b93f0.

With [the gate](../gate.md), a call to a leaf passes the callee's holder. Any other call after a change knocks first, and so waits for that holder.
