# Independent tries of the fixes for lost data and wrong answers

Someone who wrote none of these fixes tried each on real processes, by the manual. The program was a debug build of c49ff68e, or for the earliest tries
another build of that hour. Clusters had 4 to 10 nodes on loopback, on a busy machine, and most tries ran once. None lost data, gave a wrong answer or panicked.

## What was found

| What | Cost |
|---|---|
| When a machine of two nodes stays away after a power cut, `status` prints one `drain N --lost` for each. The first warns, and then waits for the second without limit, also with `--no-wait`. If it is interrupted, its node stays in the map. | A hang. `drain 4 8 --lost`, as the manual has it, took 4 s. |
| [Bug 86](../bugs/86-upgrade-spreads-a-pause.md) is back. After a deploy with a higher `state_version`, an event waits behind an older handler's call to a paused node: 2.1 s and 4.6 s in its two inputs, against 0.1 s in 7cc21189. | Time. The new rule means this, and the changelog and the table of waits say so. |
| A stop that began within a second of founding and restoring a world was not made up, so timers fired 8 s late. With 3 s between, they were on time. | Time. The cause was not traced. |
| `drain N --lost` exits with 1 and "there is no node N" once an earlier run has finished. | None |
| `had_effect` is also true after a call that did nothing, as to a missing object. | It errs on the safe side. |

## What held

| Fix | Tries |
|---|---|
| `found` | By `node`, and by `host` with switches and TLS. Twice, three at once, on an existing world, and with a bad or a game token. Missing founders were named, and a late one began nothing. It was killed at six moments, with none, two or all of the nodes. |
| Empty founders | With their joiners away they refused everything, and the world came back whole with the folders. After a new founding, the old joiners exited and kept their data. |
| `up` | Killed at eleven moments of its first start, it finished at the next. On emptied folders it waited, and printed the command. |
| A member away after a power cut | Its shards still waited after 37 s, also the directory's. With two old disks and a third that was behind, `status` warned of loss, and the fourth brought every change back. |
| `drain --lost` | It was refused for a node that answers, an unknown node and a game token. It worked for a paused node, for a whole machine, and twice for one node. It was cut short by a kill and by a power cut, under a checked load. |
| The lost disk | It exited at its start, on waking from a pause, as an older copy, and when it started first after a power cut. An empty folder rejoined. |
| Tokens meanwhile | Good ones worked, and a revoked one did not. A revocation during the wait was reported as in doubt. |
| Timers and sleeps | Those due at 45 s ended at 45.0 to 45.8 s, once each, after a stop, three stops in a row, a pause of all nodes, and a stop with a lost member. From a folder of 7cc21189 only the upgrade's stop was lost, and after a restore only the time since the backup. |
| Wrong wall clocks | One that was 55 hours ahead after the stop, or behind before it, one an hour behind, and two an hour ahead. Timers, ticks and sleeps due at 30 s ended at 30.1 to 30.4 s, and a key kept its outcome. |
| `had_effect` | 21 ways to fail after an effect and four without, by HTTP, a resend to another node, both clients and the command line. Answers, payments and lists agreed. Resends gave the same after a power cut and a restore. |
| A deleted script | Its timers and watches were silent, also after a restart and a restore. They went on after a deploy or `set-script`. |
| Avatars' budget | With 512 MiB a node, `status` warned at 88% and writes then got `limit`. Purchases, transfers, shrinking, tokens, deploys, a restart, a backup and a restore went on. |
| Bare names | Seven ways to make one for a creator were refused. One from 7cc21189 served, was refused as an avatar, and was listed by `status` after a restore. |
| A forked Python client | 32 children were forked beside three busy threads and an open watch. Each got its own answers, and 161 writes applied once. |
| A load's key | 7,000 objects, sent by Python and again over HTTP, gave the first outcome. An object that was deleted meanwhile was not made again. |

The studies' inputs for the fork, the long stop, overload, avatars, the buyer who has paid and two lost machines all give the right result. The last needed `found` and `--lost` added.

## The inputs of 62b93f0's bugs

All groups were run, except the patches and one input that needs 76422ca. Those that start blank nodes had `found` added. These still showed, and were traced:

| Inputs | Why |
|---|---|
| Six with a change after a sleep or a branch's wait | The deploy refuses them. Five pass with `hold = true`. The sixth's six handlers are each refused alone. |
| A watch beside a call of 50 s | The call now holds the object. It passes with `hold = false`. |
| One of the 83 tests of the gate, which expects `conflict` in a circle | Both handlers are now served, with the right values. |
| An event that a restore listed as a timer | It is now listed as an event with `had_effect`, in both worlds. |
| Two old disks | Its set-up started three of four nodes, which now wait. It passes when the fourth is stopped later. |
| Two for bug 86 | See above. |
| An avatar's event behind its earlier one | A promised order forces it, as in 7cc21189. |

Not tried: the console, a forked Rust client, `found` on a world with no id or on many machines, and `--lost` across a partition.
