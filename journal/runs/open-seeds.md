# Open seeds

The goal is 200,000 new seeds with no failure under the strict checkers. The last sweep has open failures.
A seed replays only on its own build, and a fix shifts its schedule. So each fix of the product has a test that fails without it.

| Build | Seeds | Failed |
|---|---|---|
| 06f4687 | About 1,000, from 20000 | 13 |
| 6e5a4ce | 24,000, from 1000000 | 65 |
| 5ae4323 | At least 187,500, from 3000000 | 35 |
| d06c1bb | 200,000, from 4000000 | 107, of which 94 came from one fix |
| 55d1784 | At least 5,000, from 5000000 | 1 |
| 292cebf | At least 5,000, from 5100000 | 0 |
| 5f8500a | At least 18,000, from 6000000 and 6500000 | 2 |
| b01265e | At least 22,000, from 7000000 | 7 |
| 9adaad4 | At least 40,000, from 8000000 | 6 |
| After the fixes of 62b93f0's bugs | 28,000, from 9200000 | 6: [bugs 170 to 174](../bugs/README.md) |
| 1c91399 | 25,000, from 11000000 | 8 |
| 857ccc0 | 9,000, from 11100000 | 3 |
| 6070a17 | 2,000, from 11200000 | 0 |
| 4ecad20 | 25,000, from 11300000 | 5 |
| 5eb918c | 7,000, from 11400000 | 4 |
| ae9abea | 23,000, from 11500000 | 10 |
| dbaeb58 | 26,000, from 11600000 and 11700000 | 10 |
| 7c7f3a8 | 6,000, from 15100000 | 1: seed 15100275, which is what is left of bug 140 |
| 95ec63b7 | 6,000, from 15300000 | 0 |
| 5f1b0ff8 | 13,000, from 15400000 | 0 |
| a80f60ca | 26,000, from 15800000 | 2, which also fail on 84252f0a. See below. |
| 84252f0a | 51,000, from 16000000 and 16200000 | 6: [bugs 546 to 549](../bugs/README.md) |
| 84252f0a | 23,000, from 30000000 | 1, among the [later failures](#later-failures), as are those below |
| 86fba9f8 | 6,000, from 31000000 | 0 |
| 3f9489f9 | 7,000, from 32000000 | 0 |
| 4e8a73c1 | 8,000, from 33000000 | 4 |
| 5595b83c | 19,000, from 34000000 | 1 |
| bab7c241 | 27,000, from 35000000 | 1 |

In seed 15816373 (`serial`), two shops call each other, and a call sees its caller without the item that this is then given. That fits what is left of bug 140.
Seed 15823916 (`progress`) was the set-up's mistake. Before it mended scripts it wanted every log idle within 1.25 s of healing, while a shop and its book on one node were still calling each other, with a commit for each hop.
`await_room_in_busy_logs` requires instead that each log saves, in every second, all that it had at that second's start.

## Later failures

| Seed | Build | Checker | Cause |
|---|---|---|---|
| 30011541 | 84252f0a | `handlers` | A lock's holder and the caller whose gate it had passed each needed what the other had: [bug 422](../bugs/422-lock-and-gate-wait-for-each-other.md#what-is-left) |
| 33004832 | 84252f0a, 4e8a73c1 | `locks`, `handlers` | The same. No lock had two holders |
| 33005586 | 4e8a73c1 | `serial` | A use was refused after a holder had let go. That fits [bug 173](../bugs/173-conflict-after-letting-go.md), and was not traced further |
| 33001523, 33007810 | 4e8a73c1 | `isolation`, `service` | A read in `world.all` seemed to take 199 ms, and another to time out after none. Both fit a second run that was told its first run's time, which was a try at [bug 528](../bugs/528-a-second-run-keeps-old-answers.md) |
| 34000945 | 5595b83c | `age` | A new reign's check released an old peek. Fixed: [bug 630](../bugs/630-a-new-reign-releases-an-old-peek.md) |
| 35022225 | bab7c241 | `age` | A script's view said 15 ms and lacked a change of 41 ms before. It came 1 ms after one machine's hidden pause of 33 ms, while another's clock stood still. That fits [bug 34](../bugs/34-hidden-pause.md), and was not traced further |

## The last sweeps

Each replays on its build, and is described as it was there. [The checkers' own mistakes](#what-the-checkers-had-wrong) have since been mended, and so have the idle links of bug 34.

| Seed | Build | Checker | Cause |
|---|---|---|---|
| 11400807 | 5eb918c, "Finish more of the releases' handlers, and give refolded code its own hash" | `contract` | A link was idle through a hidden pause, and its next frame seemed 7 ms too young: [bug 34](../bugs/34-hidden-pause.md#links-that-were-idle) |
| 11401044 | The same | `age` | A peek was served by a machine that had stood still for 1,451 ms with three of the six nodes: [bug 34](../bugs/34-hidden-pause.md#two-followers-that-can-tell) |
| 11404052 | The same | `service` | The checker misses a branch of `world.all` that still waits. See below. |
| 11500386 | ae9abea, "Send a client's waiting frames again when its second link opens" | `service` | Newer trades passed one in a crowd until it timed out. Fixed: [bug 391](../bugs/391-newer-trades-pass-a-crowd.md) |
| 11507502 | The same | `contract` | As 11400807. The link was idle for 1.5 s, through a pause of 102 ms, and its next frame seemed 1.4 ms too young. |
| 11508561 | The same | `serial` | Two calls to one object from itself were taken for a circle. Fixed: [bug 392](../bugs/392-calls-to-oneself-taken-for-a-circle.md), and the seed passes with the fix. |
| 11510675 | The same | `age` | The checker allows for a hidden pause only if the reader is one of the plan's actors. See below. |
| 11512390, 11520619 | The same | `serial` | A slow callee was taken for a circle: [bug 393](../bugs/393-a-slow-callee-taken-for-a-circle.md) |
| 11519022 | The same | `serial` | Two shops called each other, and one that had read `stock` let go and then ordered swords: [bug 140](../bugs/140-callees-gift-escapes-its-caller.md) |
| 11521199 | The same | `contract` | As 11400807. The link was idle for 2.4 s, through a pause of 107 ms, and its next frame seemed 6 ms too young. |
| 11513789 | The same | `isolation` | Another object's trade was told to wait, timed out after 1 ms, and kept its place for 250 ms. Fixed: [bug 325](../bugs/325-an-ended-trade-keeps-others-back.md) |
| 11522109 | The same | `isolation` | The plan waits for itself, as in 11319718 below. Handler 268 holds the lock `till` and calls one that asks for it, so its client gives up after 871 ms. |
| 11603381 | dbaeb58, "Do not take two calls to one's own object for a circle" | `age` | All five nodes shared a machine, which stood still for 2,075 ms. A peek's age left that out: [bug 34](../bugs/34-hidden-pause.md#what-no-fix-can-give) |
| 11604044 | The same | `contract` | As 11400807. The link was idle for 2.5 s, through a pause of 135 ms, and its next frame seemed 0.4 ms too young. |
| 11608724 | The same | `serial` | Two shops called each other. One let go by the rule of bug 393, and then read itself by an id from outside: [bug 173](../bugs/173-conflict-after-letting-go.md) |
| 11611229 | The same | `isolation` | A transfer waited 2 s in a crowd, while six newer trades took the same object's coins. The paused node owned no actor. Fixed: [bug 391](../bugs/391-newer-trades-pass-a-crowd.md) |
| 11612275 | The same | `age` | A reader's machine stood still for 282 ms with one of its followers, and the age left that out: [bug 34](../bugs/34-hidden-pause.md#two-followers-that-can-tell). The reader was a ghost, as in 11510675. |
| 11613332 | The same | `errors` | Seven earlier requests filled a session that had room for seven, which the checker did not allow for: [bug 396](../bugs/396-event-waits-at-an-idle-object.md) |
| 11613912, 11613960 | The same | `service` | In the first, one hasty event closed an avatar's line: [bug 461](../bugs/461-one-hasty-event-closes-an-avatars-line.md). In the second the line really was too slow, with 12 ahead at over 2 s each, and the checker did not know that refusal. |
| 11700625 | The same | `serial` | A handler that had let go needed the gate, whose holder waited for it: [bug 394](../bugs/394-a-destroy-deadlocks-with-one-that-let-go.md) |
| 11618628 | The same | `age` | A step was confirmed by a follower that had stood still and one that had restarted: [bug 395](../bugs/395-old-replica-during-a-split.md) |

In 11510675 the reader's machine stood still from 2,415 to 2,515 ms. Its read was asked at 1,981 ms and got at 2,618 ms with an age of 106 ms, and no later version was answered before 2,438 ms.
That is within [the limits for hidden pauses](../../docs/promises.md#two-bad-disks). The reader was a ghost, an object that the plan deletes and makes again, and the checker listed none of those.

In 11404052 two shops call each other. The callers have work left and the callees have had effects, so each circle ends when a call times out after 2 s, as [Rivals](../../docs/concurrency.md#who-waits) says.
The line's last three turns had each taken 2 s, and 11 stood in it. It refused event 416, which had 24 s left, by its rule of twice the expected wait.
The checker took a turn to be 0.25 s. `Trail::activity` ended a call's wait at the handler's next call, which here came from the other branch after 68 ms, so the shop seemed idle for the rest.

## The `isolation` failures of 4ecad20

There were three in 25,000 seeds, from 11300000.

| Seed | Cause | State |
|---|---|---|
| 11322726 | A new client's first frames left on its only link, whose machine then failed. They waited 100 ms, though a second link had opened. | Fixed: [bug 390](../bugs/390-first-link-fails.md) |
| 11312739 | A trade that had been withdrawn kept its place in the line for a scarce item for 250 ms. | Bug 325, in the [index](../bugs/README.md) |
| 11319718 | The plan waits for itself, and the checker does not allow for that. | The checker is mended |

In 11319718, handler 762 takes the lock `till` and calls its own object. The callee reads `total` and asks for `till`, so both tries of the call time out, after 2 s each.
The caller holds its claim meanwhile. Event 654 writes `total`, and the `diary` that 762 has written, so it waits for that claim, as [Rivals](../../docs/concurrency.md#who-waits) says, and ends in the same step as 762.
The paused node had been back for 2 s, and owns none of these objects. The same three handlers, with no fault, wait 3,854 ms on 62b93f0 and 3,855 ms on 4ecad20.
It is not bug 174, since the two share a field. `Events::time_allowed` gave each call two unhindered steps, even one that can only time out.

## Those of 9adaad4

These replay only on that build. Their causes are among bugs 19 to 26, or were in the checkers. This is what was known at the time.

| Checker | Seeds | What is known |
|---|---|---|
| `serial` | 8019930, 8033115, 8033143 | No order explains a read, a count or a trade. Not traced, so they may be wrong answers. |
| `timers` | 8025729 | A timer "never fired". The log shows its handler failing four times on purpose, and then beginning. Not traced further. |
| `serial` | 8003565, 8011481 | A `conflict` with no cause that the model knows. By their reports, `would_lose_update` misses a call back that timed out before the first read. The refusal is right in the second. In the first it is safe but needless: the guard seems not to tell two passes of a loop apart. |

## What the product had wrong

| Seeds | Fault | Mended in |
|---|---|---|
| 16 of `5ae4323`'s | A handler tried a call again under its key. The try joined the first, whose call back then waited for its own caller. | `561b878` |
| 94 of `d06c1bb`'s | That fix knew a call by its key, but a backup gives keys to calls that had none. After a restore, a call back was taken for a rival. | `8b18976` |
| 3007526, 4053713, 5006178 | A client's event passed its write, in three ways in which parked work goes back into a queue | `3efed10`, `5d421d4`, `ff4bbad` |
| 3128032 | A client with no credit left heard of its switch's restart only after 10 s | `6a7c88c` |
| 3158663 | One lost frame drew a whole resend for each later batch | `ef5c834` |
| 3048989 | A refused `world.destroy` gave the wrong reason | `e3dfbc2` |
| 7300011, of a build between sweeps | A bundle that outlived its switch hid a loss | `8958415` |
| 6002579 | A turn ran again, and its second trade got the undone run's timeout | `d10e9f1` |
| 6007880 | A client whose first open link was a shortcut had no way to other machines for 100 ms | `11ea1ed` |
| 6 of `b01265e`'s | A new watch showed a view without its object's own write, of which the client had been told early | `8506662` |

The restore's fault failed one seed in 2,200, so a few hundred seeds before a commit would rarely have shown it. Only a large sweep guards a change to claims or order.

## What the checkers had wrong

Each change of a checker that names its commit here was read by someone who had not written it. [Changed tests](../changed-tests.md) has the verdicts on others. One, `8825554`, would have excused a stuck call back, and `13d12a7` tightens it.

| Checker | Mistake | Mended in |
|---|---|---|
| `serial` | Its search guessed wrongly whether a call back had run inside its cause, and it undoes only six guesses | `3718899`, `b4c3f5d`, `bf11000`, `b3f1e13` |
| `serial` | It counted a finished branch of `world.all` as work left, and missed a caller's code ahead in a circle | `db768d7`, `6d208c2` |
| `age` | It looked for an undone run on a deposed owner | `6fec5f4` |
| `order` | It let a plain write pass an event that waits for `_upgrade`, but not for `_init` | `08b0ac7` |
| `errors`, `service`, `isolation` | They missed copies joined under a key, chains of calls, and lines that end with a reign | `8825554`, `1201d91` |
| `errors` | It did not allow for a session that is full of earlier requests | `wait_for_room` |
| `isolation` | It gave no time to a call whose callee asks for the caller's own lock | `needs_callers_lock` |
| `service` | It ended a shop's wait when another branch of `world.all` ended, and did not know the refusal of an avatar's line | `Trail::activity`, `avatars_line` |
| `age` | It knew no ghost as a reader, and made no allowance for a peek whose node had stood still with two followers | `before_freezes` |
| The set-up | It made its own requests before a tiny log had drained, or a watch had come to rest | `caf81e3`, `5c14930` |

The search of `serial` has needed a better first guess after three sweeps. One that can undo any guess would end that series, and is not built.

## With the gate

Seeds 100000 to 105999 ran on 96bcbde0, and eight failed. None lost or doubled anything.

| Seeds | Checker | Cause |
|---|---|---|
| 100169, 101051, 101143 | `service`, `isolation` | A trade times out with no failed node, which fits bug 700. They pass since its fix, though other changes have shifted their schedules too. |
| 103532, 104236 | `serial` | The checker cut a stretch at a free lock after a destroy. It is mended. |
| 100908 | `progress` | A move that was called off kept its target, as in 7cc21189. It is mended. |
| 100891 | `serial` | Its search was too long, and proves nothing |
| 102956 | `isolation` | A handler took 303 ms. Not traced. |

`line` fails some seeds in which sends are let in to part a circle, such as 50068 on 61c46843. It excuses only calls.

Seeds 200000 to 205999 ran on ca7d8a89. Their failures are below, with those of smaller sweeps on later builds.

| Seeds | Checker | Cause |
|---|---|---|
| 200089, 200265, 1299 | `errors` | The checker took a request's own knock for idleness. 7fecf9b4 mended that too widely, and `at_knocks` now excuses only a round trip and the time for which the target was held. |
| 201662 | `serial` | The checker misplaced the views of a call to oneself. Mended in b339762e, with `line`. |
| 202381, 205131, 811084 | `service` | The checker timed a read that follows a call from its last run, though an undone run had already waited at it. `timed_from` mends that. The first guess, that `charge_wait` charged another call's wait, was wrong. |
| 810065 | `serial` | A run whose only effect was a call had noted nothing, so the checker missed the read behind its `conflict`. Mended. |
| 134, 143 | `isolation` | They pass since the fix of bug 700, which also shifted their schedules |
| 32748281, 914049 | `service` | A read's time runs out before it is made. The first still fails with `timed_from`, and the second was not replayed. Open. |
| 204925 | `service` | Not traced |
| 200378 | `progress` | A deploy times out. Not traced. |
| 811238 | `errors` | A timeout after healing. Not traced. |
| 204145, 32748389, 30832061 | `isolation` | Two handlers are slow, and a bounded read gets `stale`. Not traced. |
| 913124 | `serial` | Its search was too long, and proves nothing |
| 186, 32748225 | `phase` | Open. In 186 the new owner is 273 times as slow. Old readings of the wall clocks may leave its leap short by more than `BEAT_MS_MAX`. |

With the mended checkers on 55f7dd3a, the seeds of the first, third and fourth rows pass with unchanged digests.

`isolation` fails seed 6000167, also on 55f7dd3a. A shop's visit by a transfer takes 268 ms. That fits its four commits and six legs at 38 ms, so the checker's allowance is the suspect.

Of the 2,444 seeds from 40000000 to 40002443 on 6b466905, eleven failed. None showed a wrong answer or a loss. The sweep was stopped later with no further failure, and those seeds were not counted.

| Seeds | Checker | Cause |
|---|---|---|
| 40001915 | `progress` | A shard never elected an owner. Fixed: see below. |
| 40000437, 40000834, 40001725, 40002044 | `line` | A later handler takes the gate first. In the first two, different clients sent the pair about a millisecond apart at most. Not traced. |
| 40001603 | `phase` | Ticks stay 1 s late. A node took the shard just after its clock had stood still for 554 ms, and was killed 71 ms later. The shard then had no owner for 6 s. Not traced further. |
| 40000070 | `errors` | An event times out at an object with a full line. Not traced. |
| 40000369, 40000386, 40002443 | `isolation` | A bounded read gets `stale`, a visit takes 213 ms, and a write 40 ms. Not traced. |
| 40001798 | `serial` | Its search was too long, and proves nothing |

In 40001915 a node had a new disk, and the nodes restarted while its old seat was still among the outgoing voters. Restarted members need the vote of every seat that is not known to be lost.
The newcomer had the longest log, so only it could win. It told the others that its old seat was lost, but nothing told the newcomer itself. `lost_for` now knows that without a message. It has the same gap in 7cc21189.

## On 462d7ae7

Ten of the 8,000 seeds from 41000000 failed, and nine of about 5,000 from 42000000. All were traced, and none was a wrong answer. With the mended checkers each passes, and the ten have unchanged digests.

| Seeds | Checker | Its mistake |
|---|---|---|
| 41001056 | `serial` | It let a count land late behind a callee that is no leaf |
| 42002552 | `serial` | It took an assignment that had raised `conflict` for a read |
| 41000038, 41004139, 41005697, 42002051 | `serial` | Its search was too long. See below. |
| 41007638, 42002950 | `isolation` | It gave a transfer the time of a step, which has one commit and one round trip less |
| 41007614 | `isolation` | It missed that a branch of `world.all` waits while another's call waits for a receipt |
| 41007771 | `isolation` | It left out of an event's group the holders that its writes clash with |
| 41000812, 42003816 | `service` | It missed that a call waits for whatever holds up its callee |
| 42002851, 42003691 | `service` | It measured an avatar's line only up to the refused event |
| 41002815, 42000240 | `errors` | It guessed knocks from the letters that followed, and missed those of a handler that gave way or was dropped. Knocks are now witnessed. |
| 42004769 | `errors` | It missed a rival that waits for a receipt |
| 41000437 | `line` | It compared an exact time with one that is rounded to the millisecond |
| 42000032 | `line` | It missed that an event for no avatar stays behind its client's question |

**The search** made one wrong early choice, and then tried every order of the unrelated stretches. It now starts again after 20 dead ends or a multiple of that, favours the runs that were left over,
and drops an order that has used up a value which is still needed. That found three of the four orders at once, where it had given up after 14 to 36 s. The fourth had eleven writes in doubt, and needed those left out whose values no one saw.

**The hang** in seed 3 of `fuzz::random_scripts_on_objects_that_come_and_go` on abff7d85 was a start's callee, whose trade timed out at each try. The script can give it as little as 0 ms. It took that for an outage,
and would have held its object for ten minutes. A callee's later tries now get the default time at least.

## Since

| Seed | Build | Cause |
|---|---|---|
| 470169 | ffeeafc5 | **The product's.** A read timed out at once. The time that an undone run had waited was charged to whichever call next had its ticket, even one to another object. A test shows that; the seed was not replayed with the fix. It may also explain 32748281 and 914049. |
| 43000660 | 391c5ba4, with the tighter `isolation` | **The product's.** A sleeper started again behind its client's event that had asked a question, and then kept that client's write back for 2.8 s. Fixed. It was first taken for a reader's right wait, and excused. |
| 45001639 | With followers | `service` did not know the read with which a guarded write begins. Mended, and it passes on 391c5ba4. |
| 45001687 | The same | **Open.** The set-up wanted elections within 45 s while a tenth of all packets stalled, for 99 s. Cutting that weather short was [rejected](../changed-tests.md#since-ffeeafc5). It passes on ffeeafc5 and four later builds, the last 8e678386. That one does not draw the long stall, so it proves nothing. |
| 4608121 | 391c5ba4 | `serial` took a view of oneself for a new read of a store's key, and so saw no cause for a right `conflict`. Mended, with the same digest. The first guess, a store's page, changed nothing. |
| 4601258 | About 9efadb2c | **Open.** `serial`'s search was too long, and proves nothing. It passes on 391c5ba4 and two builds before, with other schedules. |
| 4442195 | 391c5ba4 | `line`: the event stayed behind its client's reader, which had started again and then asked a question. Questions are now witnessed, and it passes with the same digest. |
| 46771 | About 9efadb2c | `line`: an avatar's event stayed behind its client's event for none, which had asked a question. The same mend covers that, but the seed already passed on 391c5ba4. |
| 4601281 | ffeeafc5 | `progress` gave a first map 10 s, while three zones were still taking fifth voters with a new map every 2 s. It now wants service in those 10 s, and then a map every 3 s until all are ready. The seed already passed on 391c5ba4. |
| 186 | 0faaea6a | **Open.** `phase`: two members were 273 times as slow, so their clocks' readings were a second uncertain, and the next owner's leap fell 1,085 ms short. Ticks are late, never early. It passes on 6038816b by its schedule. |

With followers, two of 3,000 seeds from 45000000 failed, and none of 1,200 on 32f68db5's changes. The goal of 50,000 without a failure has not been tried.

## With goods, offers, presence and messages

| Build | Seeds | Failed |
|---|---|---|
| 391c5ba4 | At least 2,000, from 51000000, until a time limit | 3 |
| The same, with the tighter checkers of waits | 1,500, from 51100000 | 0 |
| 8679b98f, with those and the sleeper's fix | 3,200, from 51200000 | 0 |
| 3d3fdf8e, with the same | 200 from 1, and 600 from 51300000 | 1 |

| Seed | Checker | Cause |
|---|---|---|
| 51000672 | `messages` | **The product's, and open as bug 847.** An acknowledged emit for one avatar is dropped if its creator's outbox is full at the avatar's shard. The creator's log says so, but the region's stream gets no `missed`. Making the letter wait could deadlock two full outboxes. |
| 51000835 | `service` | A callee's read of its caller spent its 4 ms on a question. The checker forgot undone runs after a trade, though a first trade is undone with them. Mended, with the same digest. |
| 51002032 | `service` | **The checker's, and not mended.** Both tries of a call ran out of their 96 ms before they were made. A replay with prints and the same digest shows that they spent 96 and 99 ms on knocks at a busy target, so both timeouts are right. The checker looks for the second try's wait only after the first's reported end, which the last run gave. It also fails on 8e678386. |
| 51300448 | `isolation` | **The checker's, and not mended.** A read of items with a bound of 304 ms got `stale` after 384 ms. Two trades of a busy, healthy object had holds there, and were aborted 270 ms after their votes, which fits a vote's life of 250 ms and one trip. The manual lets such a read wait for verdicts. `service` knows that, and `isolation` does not. It passes on 8e678386 by its schedule. |

## On 8e678386

Four of the 11,000 seeds from 52010000 failed. None shows a loss or a wrong answer, and each passes every other checker. Their checkers are not mended.

| Seed | Checker | Cause |
|---|---|---|
| 52010823 | `isolation` | A script's write timed out behind its own send to that target. The send waited because the target's state was newer than its script, and both went in after the next deploy. The manual has both waits, and `Events::time_allowed` has neither. |
| 52015152 | `isolation` | As in 51300448, a read of items got `stale` behind a trade that was aborted 260 ms after its vote. Its bound was 255 ms. `kept_votes` excuses only counts. |
| 52017779 | `isolation` | A script's write took 667 ms behind its own call to that target, which had timed out and waited there for `_upgrade`. It went in when that wait ended. The manual has this wait, but `earlier_letters` leaves out calls. The write then passed that call, which began 2.4 s later. Only sends are promised an order. |
| 52020751 | A panic in `upkeep`'s set-up | As in 4601281, a new world in zones was not ready in 10 s, this time in `Cluster::ready`. It also fails on ffeeafc5. With `await_service_in_zones` there, it is ready at 10.3 s and the whole seed passes. |

## With bans

Two of 600 seeds that could draw a ban failed, both by `phase`. Its timer is not the banned creator's. Neither was traced to the end.

| Seed | What it showed |
|---|---|
| 7100378 | Ticks were 436 ms late, after a follower's clock had stood still for just that long. It passes on later commits by its schedule. |
| 7300814 | The last two ticks were 1,181 and 658 ms late. A flood's backlog at the timer's object had timed events out two seconds before, so they probably waited in its line. |

## A slow reader of items

Seed 82008949 fails `isolation` on c8bd443f, alone among about 9,000. A handler that reads a healthy avatar's items three times took 505 ms, soon after a switch had paused.
Meanwhile an object on the node that had just taken a shard over kept trading with that avatar. So the reads may have waited for those verdicts, but that was not traced to the end.

Seed 7100143 failed `isolation` on 5e604b55, 555e1dc4 and e5706467, with a handler that took 1,037 ms over two reads of a busy avatar's items. That was [bug 7500](../bugs/7500-transfers-put-off-stale.md), and the seed passes with its fix.
The first guess, that the turn ran again and again, was wrong. Seed 82008949 was not replayed with the fix.

## With the rebuilt watches and both series of speed patches

| Build | Seeds | Failed |
|---|---|---|
| 74ca2673 | From 7600000, stopped uncounted after 65 minutes of CPU | 0 |
| e5706467 | 1,600, from 7610000 | 0 |
| 71c487d1 with the fix of bug 7500 | 2,200, from 7620000 | 1: seed 7621111, `gallery`, which is open as [bug 7501](../bugs/7501-a-cut-off-node-repeats-its-window.md) |
