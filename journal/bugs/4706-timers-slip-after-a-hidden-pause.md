# Bug 4706: a timer can be early, or off its beat, after a hidden pause

**Open.** The simulator found both ways, each in one of about 10,000 seeds. Neither was traced, and no fix was tried.

| Seed, at 05d7647b | What it shows |
|---|---|
| 105000413 | An owner's machine stands still with its clock for 782 ms. A timer of 454 ms that is set 33 ms after that fires after 432 ms. |
| 103001635 | The only machine stands still twice, for 725 and 513 ms, and every node restarts in between. A timer of 1.7 s then ticks 1.1 s off its beat. |

Both also fail without the fix of [bug 4704](4704-a-beat-is-lost-after-a-freeze.md).

**Tests.** The first two in `crates/sim/tests/stories/open_seeds.rs`, which are marked.
