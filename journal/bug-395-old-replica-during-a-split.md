# Bug 395: a replica was older than its bound after a hidden pause during a split

**Open.** It is not fully traced, and no fix was tried.

In seed 11618628 a script's view gave its age as 218 ms, and lacked a version that had been known for 711 ms. The reader's machine had stood still for 586 ms with two nodes, while shards split.
The age fits if that pause was left out. It was not shown that the other node was one of the reader's followers, which would make this a part of [bug 34](bug-34-hidden-pause.md).

**Test.** The seed is marked in `crates/cli/tests/sim.rs`.
