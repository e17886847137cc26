# Bug 527: two handlers were inside one lock

**How it showed.** Found by an independent tester, on real processes. One branch of `world.all` waited for a lock while another ran a long turn. The lock's holder was dropped at its deadline during that turn, which was then undone. The waiter and a third handler both went on inside the lock, in 10 of 10 aimed runs. 62b93f0 has it too.

**Cause.** Undoing a turn frees each lock that was added since it began. That included one that an earlier turn had asked for, and whose wait had already ended.

**Fix.** Such a lock counts among those from before the turn (`grant_lock`).

**Test.** `a_lock_that_comes_during_a_turn_is_kept_when_that_turn_is_undone` in `stories/locks.rs`, seen failing first.

**Cost.** None.

**Independent review.** On real processes with b92f5080, the first case had two holders in 0 of 10 runs, as did each of its two controls. No other case was aimed at it.
