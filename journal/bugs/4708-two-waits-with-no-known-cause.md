# Bug 4708: two waits that no rule explains

**Open.** The simulator found them. Neither loses a change or gives a wrong answer, and no fix was tried.

| Seed, at 05d7647b | What it shows |
|---|---|
| 103005714 | An event that makes no call is undone once, and a later one that had taken a lock gets the gate first. It was not traced. |
| 91006885 | An event times out after a storm. It had waited for a place in its session until 196 ms before its deadline. The rest was not traced. |

**Tests.** The last two in `crates/sim/tests/stories/open_seeds.rs`, which are marked.
