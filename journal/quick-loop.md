# A quicker first run, and quicker tests

The README's first command needed a release build of 13 minutes, and the tests took 25. Everything else waits on those two.

## The first build

These are clean builds of the program on a busy 32-core virtual machine, one of each. The aim was a third of the release build's CPU time.

| Build | Wall time | CPU time |
|---|---|---|
| `release`: fat link-time optimisation, one unit for each crate | 13 min 54 s, of which the link is 9 min on one core | 25 min |
| No link-time optimisation, 16 units, line tables | 3 min 53 s | 29 min |
| The same at optimisation level 2, with no line tables | 3 min 8 s | 21 min |

**The aim was missed.** The guess that the link takes most of the CPU was wrong. It takes most of the waiting, since it runs on one core, but without it each crate is optimised in its place.
At level 2, `world` took 219 s, the command line 139, the simulator 119, the gateway 84, the server 82, the engine 74 and Luau about 110. No crate stands out enough to give a third.

The `quick` profile keeps level 3, because it also serves for measuring and for the [budgets of instructions](budgets.md), and should optimise as `release` does.
`release` keeps its meaning, since `cargo install` and the manual's readers use it. A level of 1 for all crates was not tried: it would suit the demo, but not measuring.

## The tests

The Rust tests take 76 minutes of CPU, and used to run one program after another. `cargo nextest` runs them as one pool.

| Arrangement | Result |
|---|---|
| One pool for all Rust tests, on a host with a load of 70 | Two tests on real processes failed. In one, a call outlasted its timeout by 3 s. |
| Two pools: simulated tests at the lowest priority, and two cores for each test on real processes | Kept |
| All parts side by side after the builds, on a host that was already full | The load reached 347, and the rolling upgrade had errors, which it allows none of |
| All builds, then the Rust tests, then all other parts | Kept |

The last release is built for the rolling upgrade with the debug profile, beside the other builds. It used to be optimised, after all other tests.
