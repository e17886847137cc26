# Bug 395: a follower that had stood still and one that had restarted let a hidden pause pass

Found by a sweep of seeds. It is a part of [bug 34](34-hidden-pause.md), and the splits had nothing to do with it.

**How it showed.** In seed 11618628 of dbaeb58 a script's view gave its age as 218 ms, and lacked a version that had been known for 711 ms. The reader's machine had stood still for 586 ms.

**Cause.** The owner woke cut off from two followers, and the third had lost power. It was patient, since its machine was slow, and no one could be elected.
Before the cut healed, one of those two stood still for 625 ms, and the other lost power. So the step was confirmed by a follower that had restarted, and by one whose own loss hid the owner's.
The rule of [bug 323](323-restarted-followers-miss-a-hidden-pause.md) asked for only one follower that could vouch for the clock.

A first guess was that the other node on the reader's machine was a follower. It was not, which is also why `age` made no allowance.

**Fix.** It takes two: see [bug 34](34-hidden-pause.md#two-followers-that-can-tell), which has the cost. To have followers report their own losses was weighed. Only those that own a shard would know of them.

**Test.** `nor_does_such_a_one_together_with_one_that_has_restarted`, in `crates/sim/tests/stories/hidden_pause.rs`. Without the fix all ten of its reads are old.

**Independent review.** Four real nodes served writes and fresh reads while one member was down, restarting or slow, with no added delay and with round trips of 40 ms. 35,511 writes were acknowledged, no request failed, and no read was old.
No owner stepped down for one faulty member. With one down and a second restarting, the worst request took 0.63 s at 40 ms, against 0.27 s in 62b93f0. No clock was stopped.

Owners also step down if one follower stalls within about 100 ms of another's return from a pause of 700 ms, at 40 ms. The worst request then took 0.68 s, against 0.11 s in 62b93f0. With 200 ms between the two, none stepped down.
