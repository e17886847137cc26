# Checks of the promises

Each run starts every node as its own process, breaks them under load, records what clients send and get, and judges the record
against [the list of promises](../promises.md). An independent review ran and judged them, and wrote none of the fixes. No run was repeated
for a pass, and no check was loosened. The *history check* is a black-box recorder that is kept outside this repository. The *harness* is
[`crates/faults`](../../docs/testing.md#real-processes). All runs were on one 32-core host, whose other cores were busy.

## Release 62b93f0

The history check, with seed 202, made 1,334,107 requests through 252 faults. No acknowledged change was lost or doubled. These broke:

| Check | Bug |
|---|---|
| `calls-back-record-for-their-cause`, `offers-respect-claims` | 19, 21 |
| `watches-do-not-repeat`, `scripts-see-what-they-destroy` | 29, 30 |
| `revoked-tokens-stay-dead` | 40 |
| `restore-keeps-the-rules` | 15 |
| `an-avatars-line-recovers` | 55 |
| `peeks-hold-own-purchases`, `new-followers-miss-nothing`, and with another seed `client-follows` | 72, 73 |
| `peeks-are-not-disturbed` | 89 |
| `isolation-behind-sends`, `-behind-an-upgrade`, `-of-other-items`, `-behind-a-burn`, `-of-held-items`, `-from-script-home`, `-during-backup`, `-behind-an-avatar` | 84, 86, 88, 90, 91, 92, 93, 94 |

### What the harness gained

Neither check replaced machines, spoiled two disks, backed up odd values, made starts fail or had a greedy creator. The harness now does, by
option. On the release each shows the bug that it was written for:

| `local` with | Showed | Bug |
|---|---|---|
| `--extras values --kinds calm,kill --restores 2` | Neither backup could be restored | 1 |
| `--nodes 8 --kinds replace-disks-and-boot` | Objects that exist answered `not_found` | 3 |
| `--nodes 8 --machines 4 --kinds replace-disks` | Shards were lost, and their nodes never became ready | 5 |
| `--nodes 4 --kinds two-empty-disks` | The same | 10 |
| `--nodes 4 --kinds two-old-disks` | 85 acknowledged lines were missing from the books, and 68 resends got a second outcome | 11 |
| `--extras hoard` | Requests timed out with no fault, and a backup failed | 16 |
| `--extras starts --kinds calm,kill,pause` | 35 of 137 claims broke: writes and calls applied up to four times, and starts never ended | 27, 60 |
| `--extras sleepers` | Nodes aborted for lack of memory, also after a restart | 52 |
| `--extras trap` | The operator's sends stopped, and the trap could not be deleted | 54 |
| `--extras runaway` | The operator could not delete an object | 57 |

`one-moment` objects to a doctored record, but no backup of these runs was crossed.

Three tries missed bug 3. Long absences of later machines moved the shard back to its founders. And blackouts that began with any other four
machines let the founders found it with no client looking, after which they knew that it had left. So the fault now has one long absence,
starts that machine's fellow founders first, and reads through them.

## 5 January 2027, after the first fixes

### The history check

Seed 8101, on "Free the outcomes that were heard behind an open request": all nine parts, on eight cores. They made 1,308,383 requests through 239 faults.
No acknowledged change was lost or doubled, and every check objected to its doctored record.

| Part | Requests | Faults | Broke |
|---|---|---|---|
| `near` | 171,155 | 28 | `early-answers-once`, 1,123 times |
| `far` | 173,352 | 22 | The same, 6,856 times; `healed-cluster-serves`, 11 of 1,121 |
| `grid` | 254,335 | 54 | `early-answers-once`, 1,637 times |
| `cuts` | 76,140 | 27 | The same, 1,636 times; `bystanders-are-not-delayed`, 2 of 10,085 |
| `rivals-near` | 201,194 | 29 | `restore-keeps-the-rules`, 33 times; `new-followers-miss-nothing`, 3 of 722 |
| `rivals-far`, `rivals-cuts`, `rivals-lone` | 189,722; 137,578; 104,907 | 38; 33; 8 | `restore-keeps-the-rules`, 24, 34 and 20 times |
| `scenes` | | | Seven scenes of isolation: bugs 86, 88 and 90 to 94, which were not yet fixed |

The checks of bugs 15, 19, 21, 29, 30, 40, 55, 72, 84 and 89 held. Three failures were new, and each came from a fix:

| Check | What happened | From |
|---|---|---|
| `early-answers-once` | With no fault, a client's event that changed state and then called was passed by its later events. Its turn was undone while it asked whether the callee could call back. | The fix of bug 19 |
| `healed-cluster-serves`, and probably the two slow bystanders | Bookings that read after their trade went one at a time. At 40 ms, 8,504 got `overloaded`. The release refuses none on the same seed, and passes. | The same |
| `restore-keeps-the-rules` | A restored watch skipped its first view, and so never ended on the newest version. | The fix of bug 29 |

`new-followers-miss-nothing` was a part of bug 73 that its fix had missed: a stream that joined while its client's follow was interrupted got the old view, and no `Missed`.

A first run of `rivals-far` ended after 30 s and judged nothing. One machine's three processes got SIGHUP while they were paused, at the moment when the shell
that had started the check ended. The product sends no such signal, and later runs were started with `setsid`.

### The harness

On "Race 83 independently written scripts against every serial order": 473,011 requests in ten runs. Every backup may now be restored, and each is judged by `one-moment`.

| Seed | `local` with | Requests | Result |
|---|---|---|---|
| 8201 | `--extras values,starts`, 8 faults and 3 restores | 57,078 | Held, but for `starts`: all 14 starts that catch an error, sleep and raise it again never ended. That is the open part of bug 60 |
| 8202 | Each usual fault, `--abandon` and 2 restores | 101,113 | Held |
| 8203, 8204 | `two-old-disks` and `two-empty-disks`, twice each | 5,547; 4,243 | Held |
| 8211, 8212 | `replace-disks`; `replace-disks-and-boot` | 87,007; 75,967 | Held |
| 8221 to 8224 | `--extras trap`, `runaway`, `hoard` and `sleepers`, for 17 to 53 s with no fault | 48,133; 13,454; 32,287; 48,182 | Held |

## 5 January 2027, after those were mended

The history check, with seed 8301, on "Keep a client's order while a caller asks, and let trailing reads share": 1,244,752 requests through 235 faults.
No acknowledged change was lost or doubled. Restored watches and new followers held.

| Part | Requests | Faults | Broke |
|---|---|---|---|
| `near` | 210,705 | 34 | Nothing |
| `far` | 119,210 | 17 | Of 9,435 bystanders, 10 failed and 7 were slow. `carries-on`, 2 of 1,219 |
| `grid` | 272,136 | 54 | `early-answers-once`, 1 of 209,838 |
| `cuts` | 73,683 | 27 | `bystanders-are-not-delayed`, 1 of 10,342 |
| `rivals-near`, `-far`, `-cuts`, `-lone` | 147,111; 155,492; 161,155; 105,260 | 24; 33; 38; 8 | Only `fast-paths-ran` |
| `scenes` | | | `isolation-from-script-home` and `isolation-behind-an-avatar`: bugs 92 and 94 |

- **`far` and `cuts`** fail by load, and not by the fault. With no fault, 9 of 124 runs of a handler with three fresh reads timed out at 40 ms, and writes to its hot
  object waited behind it. Fresh reads came 81 ms apart, so the cause is taken to be the round trip that bug 34's fix adds. No run without that fix confirmed it.
- **`grid`.** Just after a blackout, a client's event that changed state and then wrote passed two earlier ones that changed state and then called. They probably
  waited for another handler's claim, which the manual excuses, but which that shape never did in the release.
- **`fast-paths-ran`** is no promise. It requires that offers were sent beside events, and bug 91's fix removed that path.

## 5 January 2027, on the final code

The history check ran twice, as two streams of eight cores. Seed 8401 was on "Mark the order that a slow, unheard callee can still break". Seed 8402 was on
"Mark what two independent reviews found still broken", whose product differs only in the console and in the words of a kept error.
No acknowledged change was lost or doubled, and every check objected to its doctored record. **Both verdicts are FAIL,** by the checks below.

| Part | Seed 8401: requests, faults | Seed 8402 |
|---|---|---|
| `near` | 200,941; 34 | 181,845; 33 |
| `far` | 147,063; 22 | 139,088; 22 |
| `grid` | 281,669; 60 | 243,577; 49 |
| `cuts` | 97,037; 32 | 76,215; 27 |
| `rivals-near` | 202,634; 29 | 198,805; 29 |
| `rivals-far` | 191,984; 38 | 184,359; 33 |
| `rivals-cuts` | 191,819; 38 | 137,118; 33 |
| `rivals-lone` | 104,090; 8 | 104,116; 8 |
| All, with `scenes` | 1,417,237; 261 | 1,265,123; 234 |

| Check that broke | Seed 8401 | Seed 8402 | Cause |
|---|---|---|---|
| `early-answers-once`: a client's order | `cuts`, 1 of 73,530 | `far`, 4 of 104,473 | Taken to be bug 120, and not traced. One came amid cut links, and four within a second of a kill or a blackout |
| `bystanders-get-no-error` | `far`, 11 of 12,421 | `far`, 12 of 12,767 | Taken to be the cost of bug 34's fix, as above. The release passes `far` |
| `bystanders-are-not-delayed` | `far`, 12 of 12,421; `cuts`, 2 of 9,904 | `far`, 19 of 12,767; `cuts`, 4 of 10,016 | The same. One of 8401's in `cuts` was a booking, which is not traced |
| `carries-on` | `far`, 1 of 1,256 | `far`, 5 of 1,259 | The same |
| `healed-cluster-serves` | | `far`, 1 of 1,111 | The same: a change of a hot object took over 400 ms |
| `isolation-from-script-home` | `scenes` | `scenes` | Bug 92 |
| `isolation-behind-an-avatar` | `scenes` | `scenes` | Bug 94 |
| `fast-paths-ran` | Each `rivals` part | The same | No promise: it requires the path that bug 91's fix removed |

The harness held in four runs on the code of seed 8402. Its other options were last run on the code named above, after the first fixes.

| Seed | `local` with | Requests |
|---|---|---|
| 8501 | Each usual fault, `--abandon` and a restore | 68,417 |
| 8502 | `--extras values`, 8 faults and a restore | 32,746 |
| 8503 | `two-old-disks` and `two-empty-disks`, twice each | 7,679 |
| 8504 | `--extras trap` | 32,089 |

## 5 January 2027, the long parts, and the failures traced

The history check ran on 3da40e6, whose product is that of seed 8402, one part at a time on eight cores. The nodes' folders were in memory, so syncs cost nothing.
No acknowledged change was lost or doubled, and every check objected to its doctored record. Requests do not include the background load.

| Seed | Part | Requests | Faults | Broke |
|---|---|---|---|---|
| 8601 | `far` | 120,460 | 17 | `early-answers-once`, 1 of 90,852 (P9). Of 12,507 bystanders, 21 failed and 9 were slow (P21). `carries-on`, 2 of 1,233 (P25). `healed-cluster-serves`, 6 of 1,121 (P24) |
| 8602 | `cuts` | 98,856 | 32 | Of 9,713 bystanders, 7 were slow (P21) |
| 8603 | `long` | 248,362 | 28 | Nothing |
| 8604 | `rivals-long` | 188,849 | 26 | Only `fast-paths-ran` |
| 8605 | `rivals-near` | 206,804 | 29 | The same |
| 8606 | `rivals-far` | 178,315 | 33 | The same |
| 8607 | `rivals-cuts` | 188,246 | 38 | The same |
| 8608 | `rivals-lone` | 103,346 | 8 | The same |

`fast-paths-ran` failed each time only because no node counted `offers_held`, which went with the offers beside events. Its other two paths ran in each of those parts:
`trades_foreseen` and `shortcuts_sent` were each counted thousands of times.

The traces below are of these records. Those of seeds 8401 and 8402 were not traced.

### A client's order: bug 120

Just after a relay's owner was killed, a "count, call, return" whose callee had been on the same node took 1.6 s. Eleven later calls and writes of its client waited, and one more got `overloaded`.
Two calls that were sent as it ended took effect before all eleven. The record does not show the gate, but the simulator gives the same pattern: with a callee 120 ms away that has never
answered, and a call or write every 3 ms, the order is 1, 2, 3, 82, 83, 4, 5, and one event is refused by the object's line. The release keeps the order and refuses none.
Unlike the marked test, this needs no avatar and no event that ends in one turn.

### The slow `compare`: bugs 175 and 381

`compare` reads a field of its cell, and then makes three reads of other objects. Fresh ones came 82 ms apart in `far`, so its turn takes about 250 ms, and runs again if the field changes meanwhile.
After three setbacks it claims the field. That holds up events, but plain writes pass claims, and each cell got 3.5 a second. So the turn ends only in a gap between those, while events wait for it.

| In `far`, with no fault near | Timed out |
|---|---|
| `compare` with fresh counts | 26 of 185 |
| `compare` with bounded counts | 0 of 185 |
| A script's call to a cell, within 400 ms | 14 of 285 |
| A script's plain write to a cell, within 400 ms | 0 of 289 |

Every failed or slow request of `far` was a fresh `compare`, or an event at a cell that a `compare` was using. During a fault most also had a rival that needed the failed node, and the record cannot say
how much that added. One `compare` got `timeout` after 1.5 s of its 2 s, and why it came early was not traced. In `cuts`, five of the slow requests were fresh `compare`s, and one was an event beside them.

The simulator gives the same times for the release and for 3da40e6, within 1%, when their turns are equally long. A turn of three fresh reads ended after:

| Rival, every 200 ms for 8 s | A turn of 123 ms | A turn of 243 ms |
|---|---|---|
| An event | 163 ms | 1.3 s |
| A plain write | 163 ms | 8.1 s, once the writes had stopped |

So the round trip of bug 34's fix is what makes `far` fail (bug 175), by doubling the turn. The starvation is older: plain writes that come faster than a turn lasts keep it from ever ending (bug 381).

### The slow booking of `cuts`

It took 566 ms, where the slowest calm one took 362. Several rushes overlapped at one office, and five rivals' sales, 64 to 101 ms apart, outdated it in turn. Each needed one fresh read and one trade.
No sale waited for the failed node, whose shards had new owners by then. So it is a queue of rivals, and neither the fault nor plain writes. Bug 34's round trip lengthens each step, but no run without it was made.

## 6 January 2027, after the remaining fixes

The history check ran on 1c91399, one part at a time on eight cores, with the nodes' folders in memory. It made 1,781,896 requests through 304 faults.
No acknowledged change was lost or doubled, no client's order was broken, and every check objected to its doctored record. **The verdict is FAIL,** by the checks below.

| Seed | Part | Requests | Faults | Broke |
|---|---|---|---|---|
| 8801 | `rivals-near` | 197,316 | 29 | Only `fast-paths-ran` |
| 8802 | `near` | 205,073 | 36 | Nothing |
| 8803 | `far` | 139,927 | 22 | `bystanders-are-not-delayed`, 1 of 11,963 |
| 8804 | `cuts` | 95,145 | 32 | Nothing |
| 8805 | `scenes` | | | `isolation-behind-an-avatar`, 388 ms against 186. `isolation-from-script-home`, 218 ms against 196 |
| 8806 | `rivals-far` | 194,681 | 38 | Only `fast-paths-ran` |
| 8807 | `grid` | 247,828 | 49 | Nothing |
| 8808 | `rivals-cuts` | 156,341 | 38 | Only `fast-paths-ran` |
| 8809 | `rivals-lone` | 105,221 | 8 | The same |
| 8810 | `long` | 257,118 | 30 | Nothing |
| 8811 | `rivals-long` | 183,246 | 22 | Only `fast-paths-ran` |

Builds shared the cores for the start of seed 8801. Its stall of 5.8 s is probably the fault `pause-clients`, which the recorder counts as one: seed 8907 has the same, with no build.

- **`fast-paths-ran`** lacks only `offers_held`, as before. It is no promise.
- **`isolation-behind-an-avatar`** is bug 94.
- **`isolation-from-script-home`** is bug 92. Its 40 spawns run one at a time, in about 100 ms. In six more trials with a paused node, each had one gap of 30 to 38 ms, and none waited for a failover.
  Four ended within 140 ms. In the others all the spawns were slower, and ended after 170 and 221 ms, for a cause that was not found.
- **`far`.** An event at a cell took 436 ms, where 432 are allowed. Three fresh `compare`s of that cell had been outdated again and again, and it ran after the second had ended, just before the third's last run.
  That fits the claims that starved turns take, which promise 5 excepts. The record does not show claims. The last two used no object of the paused node, and the first used one that had a new owner by then.

### After those fixes were reviewed and mended

Six parts ran in the same way, on "Mark bug 355, and test lost marks and splits that are cut short": 823,107 requests through 154 faults. No answer was wrong.

| Seed | Part | Requests | Faults | Broke |
|---|---|---|---|---|
| 8821 | `far` | 140,346 | 22 | `bystanders-are-not-delayed`, 1 of 11,998 |
| 8822 | `rivals-near` | 197,386 | 29 | Only `fast-paths-ran` |
| 8823 | `scenes` | | | Only `isolation-behind-an-avatar`: bug 94 |
| 8824 | `rivals-far` | 203,690 | 38 | Only `fast-paths-ran` |
| 8825 | `near` | 186,467 | 33 | Nothing |
| 8826 | `cuts` | 95,218 | 32 | Nothing |

In `far` a purchase took 698 ms, where 655 are allowed. Its handler trades, and then counts the buyer's apples. The same buyer sent four more purchases to that stall within 275 ms.
The count held all three that succeeded, and the four were answered together. So it waited for its own object's trades, which is bug 62, and not for the failed node.

`isolation-from-script-home` held this time, but nothing had been done for it, so it lies near its limit. A later fix of bug 92 stops lookups from asking healthy homes' followers. The scene has not run on that.

## 6 January 2027, on the final code

All eleven parts ran on "Do not take two calls to one's own object for a circle", as two streams of eight cores, with the nodes' folders in memory. They made 1,735,140 requests through 303 faults.
No acknowledged change was lost or doubled, no answer was wrong, and every check objected to its doctored record. **The verdict is FAIL,** by the delays below.

| Seed | Part | Requests | Faults | Broke |
|---|---|---|---|---|
| 8901 | `near` | 177,394 | 33 | Nothing |
| 8902 | `far` | 135,449 | 22 | `bystanders-are-not-delayed`, 2 of 11,820 |
| 8903 | `grid` | 243,117 | 55 | Nothing |
| 8904 | `cuts` | 98,905 | 32 | `bystanders-are-not-delayed`, 1 of 9,655 |
| 8905 | `scenes` | | | `isolation-behind-an-avatar`, 369 ms against 166. `isolation-behind-an-upgrade`, 331 ms against 289 |
| 8906 | `long` | 257,015 | 31 | Nothing |
| 8907 | `rivals-near` | 211,906 | 29 | Only `fast-paths-ran`, which lacks `offers_held` as before |
| 8908 | `rivals-far` | 178,085 | 33 | The same |
| 8909 | `rivals-cuts` | 162,630 | 38 | The same |
| 8910 | `rivals-lone` | 101,954 | 8 | The same |
| 8911 | `rivals-long` | 168,685 | 22 | The same |

None of 104,912 bystanders got an error. `revoked-tokens-stay-dead` held in 33,175, `peeks-hold-own-purchases` in 17,242, `new-followers-miss-nothing` in 3,164 and `client-follows` in 77,796.
`isolation-from-script-home` held, in its first run since the last fix of bug 92.

- **A `compare` in `far`** took 1,337 ms, where the slowest calm one took 1,001. Its cell's field changed 16 times meanwhile, at least four of them by plain writes, and it ended 324 ms after the last of those.
  That fits bug 381. The paused node had woken 115 ms after it began, and had then let in the changes that it had held.
- **A purchase in `far`** took 606 ms, against a calm 404. The same buyer made three more at that stall within 254 ms. All four counted the same apples and were answered together. That is bug 62, as with seed 8821.
- **A booking in `cuts`** took 512 ms, against a calm 265, and began 1.3 s after the cut had healed. Four rivals' sales at its office went first, 62 to 81 ms apart, and none of their reads took over 32 ms.
  So it is [the queue of rivals](#the-slow-booking-of-cuts) of seed 8602, and no wait for the failed node.
- **`isolation-behind-an-avatar`** is bug 94.
- **`isolation-behind-an-upgrade`** had held in every run since seed 8301. It is taken to be bug 86, whose wait of 100 ms equals the scene's slack. The scene records only the sum of a deploy and an event, so its steps were timed apart,
  on the cores of `rivals-long` while that ran. The event took 22 to 26 ms with no pause, and 122 to 125 ms with one, in two trials on this code and seven on 1c91399. The deploy took 103 to 145 ms either way, and so decides the verdict:
  three of the seven on 1c91399 were over the limit. Two more trials on this code gave no figure. One deploy took 10 s, and the other trial was cut short after a pause of about 20 s. The check sends a deploy to a random node, even the paused one, and gives it 10 s. That fits both, but the node was not recorded.

### The harness

| Seed | `local` with | Requests | Faults | Result |
|---|---|---|---|---|
| 8921 | Each usual fault, `--abandon` and a restore | 227,554 | 19 | Held |
| 8922 | Each usual fault, `--extras values` and a restore | 280,989 | 18 | Held |

Neither had `--hold-s`, so `carries-on` judged nothing. One of seed 8921's backups failed, and its record was not kept. It most likely began during that run's blackout.
A second run of the seed had no failure in 11 backups. In six rounds of `blackout`, `kill-two`, `cut`, `partition` and `full-disk`, 5 of 20 failed. Each began while every node was down, and ended at once with `refused`, as it should.

### The inputs that first showed bugs 1 to 94

| Group | Right | Still show | Patches, which were not run |
|---|---|---|---|
| `saved-data` | 23 | | 3 |
| `wrong-answers` | 29 | `rule/left.test.luau`: the three lost updates of bug 26 | 2 |
| `security` | 13 | | 1 |
| `crashes` | 26 | | 3 |
| `callers` | 14 | | 3 |
| `isolation` | 13 | | 2 |
| `forced-by-order` | 0 | `promises/avatar-line-spreads-pause`: bug 94 | |

## 6 January 2027, after the fixes of circles, offers and follows

All eleven parts ran once with seed 9001 on "Send an emit only within its spell of followers, and warn whenever a log stream ends". They ran one at a time on eight cores, with the nodes' folders in memory.
Other work used the rest of the machine, and now and then those cores. They made 1,790,004 requests through 300 faults.
No acknowledged change was lost or doubled, no check found a wrong answer, and every check objected to its doctored record. **The verdict is FAIL,** by the delays below.

| Part | Requests | Faults | Broke | In the run before |
|---|---|---|---|---|
| `near` | 218,814 | 34 | `bystanders-are-not-delayed`, 6 of 10,646 | Held |
| `far` | 110,728 | 17 | The same, 23 of 8,816 | 2 of 11,820 |
| `grid` | 236,065 | 49 | The same, 6 of 46,365 | Held |
| `cuts` | 98,316 | 32 | The same, 4 of 10,162 | 1 of 9,655 |
| `scenes` | | | `isolation-behind-an-avatar`, 364 ms against 184. `isolation-behind-an-upgrade`, 331 ms against 328 | The same two |
| `long` | 264,237 | 31 | Nothing | Nothing |
| `rivals-near` | 201,182 | 29 | Only `fast-paths-ran`, which lacks `offers_held` | The same |
| `rivals-far` | 209,701 | 38 | The same | The same |
| `rivals-cuts` | 165,991 | 38 | The same | The same |
| `rivals-lone` | 101,357 | 8 | The same | The same |
| `rivals-long` | 183,613 | 24 | The same | The same |

None of 100,586 bystanders got an error, and 39 were slow.

- **37 of them are [bug 380](../bugs/380-question-delays-its-client.md),** which the run before did not show. Each was an event at a relay, behind its client's earlier "count, call, return" there whose callee was on the failed node.
  They waited for the failover: 222 to 357 ms, and 469 to 750 ms in `far`. Events that change nothing waited too. Until bug 301 was fixed that wait ended after 100 ms, which is within the check's slack of 200.
- **A fresh `compare` in `far`** took 1,341 ms, against a calm 872. It overlapped the paused node's return, and its cell took events and at least three plain writes meanwhile. That fits bug 381, as with seed 8902.
- **A fresh `compare` in `cuts`** took 413 ms, against a calm 208, and began 0.86 s after the cut had healed. Seven events and one plain write for its cell overlapped it, and none of those needed the failed node.
  That fits a turn that rivals outdate, as in [bugs 175 and 381](#the-slow-compare-bugs-175-and-381). The record does not show its runs, and the known issue names only plain writes.
- **`isolation-behind-an-avatar`** is bug 94.
- **`isolation-behind-an-upgrade`** is taken to be bug 86, as before. Its steps were not timed apart again.

The check has no case for most of the wrong answers among the known issues, so its passes say nothing of those. The fault harness did not run.

The inputs that first showed bugs 1 to 94 ran on the same program, five at a time, with the result of [the run before](#the-inputs-that-first-showed-bugs-1-to-94). 118 were right, and the 14 patches were not run.
`rule/left.test.luau` still shows the three lost updates of bug 26, and `promises/avatar-line-spreads-pause` bug 94.

## 6 January 2027, after the fixes of views and half-done handlers

All eleven parts ran once with seed 9101 on "Close three gaps that left a handler half done", as two streams of eight cores, with the nodes' folders in memory.
They made 1,802,839 requests through 311 faults.
No acknowledged change was lost or doubled, no check found a wrong answer, and every check objected to its doctored record. **The verdict is FAIL,** by the delays below.

| Part | Requests | Faults | Broke | In the run before |
|---|---|---|---|---|
| `near` | 162,981 | 29 | `bystanders-are-not-delayed`, 11 of 10,684 | 6 of 10,646 |
| `far` | 141,862 | 22 | The same, 5 of 11,259 | 23 of 8,816 |
| `grid` | 284,978 | 56 | The same, 1 of 49,423 | 6 of 46,365 |
| `cuts` | 97,656 | 32 | The same, 1 of 9,995 | 4 of 10,162 |
| `scenes` | | | `isolation-behind-an-avatar`, 401 ms against 163 | That, and `isolation-behind-an-upgrade` |
| `long` | 260,550 | 34 | Nothing | Nothing |
| `rivals-near` | 211,018 | 29 | Only `fast-paths-ran`, which lacks `offers_held` and is no promise | The same |
| `rivals-far` | 187,594 | 38 | The same | The same |
| `rivals-cuts` | 165,295 | 38 | The same | The same |
| `rivals-lone` | 103,780 | 8 | The same | The same |
| `rivals-long` | 187,125 | 25 | The same | The same |

None of 106,569 bystanders got an error, and 18 were slow, against 39 before. Each failure breaks P21, and fits a known issue.

- **16 are [bug 380](../bugs/380-question-delays-its-client.md).** Each was an event at a relay, behind its client's earlier call there whose callee was on the failed node. They took 226 to 345 ms, and 521 to 534 ms in `far`.
- **Two fresh `compare`s of one cell in `far`** took 856 and 1,419 ms, against a calm 610. They began 0.7 s after a killed node's return, and needed none of its objects.
  Three plain writes to the cell overlapped the first, and seven the second. That fits [bug 381](#the-slow-compare-bugs-175-and-381), though the record does not show a turn's runs.
- **`isolation-behind-an-avatar`** is bug 94.

`isolation-behind-an-upgrade` held, but nothing had been done for bug 86, so that scene lies near its limit.
The check has no case for most of the wrong answers among the known issues, so its passes say nothing of those. Nor did it show bug 544, which this program has. The fault harness did not run.

The inputs that first showed bugs 1 to 94 ran on the same program, five at a time, with the same result as before. They began on the second stream's cores while the first ran `long`.
118 were right, and the 14 patches were not run. `rule/left.test.luau` still shows the three lost updates of bug 26, and `promises/avatar-line-spreads-pause` bug 94.

### The harness on 84252f0a

| Seed | `local` with | Requests | Result |
|---|---|---|---|
| 9021 | One round of each usual fault, `--abandon` and a restore | 239,796 | Held |
| 9022 | One round, `--extras values` and a restore | 196,459 | Held |

3 of their 33 backups failed, and the records were not kept. Both seeds were run again on the same program, without the restores. Every promise held, and 3 of 27 backups failed, each with an error and no file:

| Backups | Error | Cause |
|---|---|---|
| 2 | `refused`, within 11 ms | Each began during the blackout, with every node down. |
| 1 | `conflict`, after eight tries in 14 s | Shards changed owner 64 times in those 14 s, through a join, two kills, a partition and a rolling restart. The manual names this limit, as 62b93f0's did. |

### Saved data on 9296e378

This was a debug build.

| Check | Result |
|---|---|
| The `saved-data` inputs, three at a time beside builds | 22 were right. The set-up of `large-restore-times-calls-out` got `overloaded`, so the run exited with 1. Alone, that input was right, on this build and on 9c8c2cfd. |
| Their three patches | Not applied. Their cases are stories, in `whole_restores.rs` and `folders.rs`, and passed. |
| `local --seed 9301 --nodes 8 --machines 4 --kinds replace-disks` | Every promise held over 557,427 requests and 42 backups. |
| Bugs 3, 4, 5 and 9, each put back alone | `upkeep` failed on 5, 17, 4 and 8 of 60 seeds from 17100000, and on none without them. For this it ran on every seed, where it usually runs on one in 25. |

## 6 January 2027, on 39621966 and on bab7c241

All eleven parts ran once on each program, with the nodes' folders in memory. bab7c241 is the last change to the product.
No acknowledged change was lost or doubled, no check found a wrong answer, and every check objected to its doctored record. **Both verdicts are FAIL,** by the delays below.

| | 39621966 | bab7c241 |
|---|---|---|
| Seed | 9801 | 9901 |
| Cores | One stream of eight, of which other work could use four | Two streams of eight, which only a few short tests shared |
| Requests | 1,741,943 | 1,801,761 |
| Faults | 298 | 305 |
| Bystanders that got an error | 0 of 103,945 | 0 of 103,456 |
| Slow bystanders in `near` | 5 of 12,200 | 3 of 11,644 |
| In `far` | 19 of 9,650 | 19 of 11,074 |
| In `grid` | 6 of 49,168 | 10 of 45,279 |
| In `cuts` | 6 of 8,921 | 5 of 10,280 |
| In `long` | 2 of 3,737 | None |
| `isolation-behind-an-avatar` | 350 ms against 166 | 412 ms against 185 |
| `isolation-behind-an-upgrade` | Held | 329 ms against 307 |
| The five `rivals` parts | Only `fast-paths-ran` broke, which lacks `offers_held` and is no promise | The same |

The other 78 of the 82 checks held in both runs. On bab7c241, `single-order` judged 570,078 things, `one-outcome` 401,776, `bounded-age` 368,455, `shops-never-oversell` 259,970 and `restore-keeps-the-rules` 735,567.

Each failure but `fast-paths-ran` is a delay under P21. The record shows no claims and no runs of a turn, so the causes below are those that fit its times.

- **35 and 34 slow bystanders are [bug 380](../bugs/380-question-delays-its-client.md).** Each was an event at a relay, behind an earlier call there whose callee was on the failed node, and ended within 100 ms of that call. They took 225 to 391 ms, and 485 to 760 ms in `far`.
- **Three fresh `compare`s in `far`** took 974 ms in the first run, against a calm 695, and 1,357 and 1,411 ms in the second, against 867. Each began after the failed node's return, and overlapped at least two plain writes to its cell. That fits [bug 381](#the-slow-compare-bugs-175-and-381).
- **Two events at one cell in `far`,** in the first run, took 353 and 362 ms against a calm 132. A `compare` of that cell, which needed the killed node, had been under way for over a second. That fits the claim of a starved turn, whose rivals bug 94 lists.
- **A purchase in `far`,** in the second run, took 729 ms against a calm 476. It began 2.6 s after the killed node's return. The same buyer made four more at that stall within 340 ms, and all five counted the same apples at one version.
  So its count waited for its own object's trades, as with seeds 8821 and 8902. That is the cost of [bug 62](../bugs/62-count-never-returns.md)'s rule, and no wait for a failed node. The README has no row for it.
- **`isolation-behind-an-avatar`** is bug 94.
- **`isolation-behind-an-upgrade`** is taken to be bug 86, as before. Its steps were not timed apart again.

The check has no case for most of the wrong answers among the known issues, so its passes say nothing of those. The fault harness was not a part of these runs.

The inputs that first showed bugs 1 to 94 ran on both programs, five and six at a time, with the same result as before. 118 were right, and the 14 patches were not run.
`rule/left.test.luau` still shows the three lost updates of bug 26, and `promises/avatar-line-spreads-pause` bug 94.

Releases 5364db3, 76422ca and 62b93f0 each made a four-node world with suspended handlers, and were killed. bab7c241 opened their folders, restored their backups, and restored its own backups of the upgraded worlds. All nine worlds were whole. They had no load and no joiners.

### The harness on bab7c241

| Seed | `local` with | Requests | Result |
|---|---|---|---|
| 41 | One round of each usual fault, `--abandon` and a restore | 172,646 | Held |
| 42 | One round, `--extras values` and a restore | 183,941 | Held. One of its 11 backups was refused, in the blackout |
| 43, 46 | `--extras hoard` and `runaway`, with no fault | 46,647; 51,501 | Held |
| 44, 45 | `--extras sleepers` and `trap`, with no fault | 45,704; 63,290 | **`fair-shares` failed,** 5 and 2 times: [bug 582](../bugs/582-circle-stands-still.md) |

Seeds 44 and 45 were run again to keep their records, and failed again. They also fail on 84252f0a.

## 8 January 2027, on the gate

The check is now `tests/history`, with [a new list of promises](../../tests/history/README.md) and [some changed cases](../changed-tests.md#the-history-check-under-the-gate).
It ran on four commits as fixes came in, each with a new seed, on six cores with the nodes' folders in memory. The host's load was 30 to 110, on 32 cores.
Two parts ran at a time on the first two commits, and on the others one, though `scenes` overlapped the end of `far` and the start of `cuts`.
Twenty runs made 2,483,023 requests through 541 faults. No acknowledged change was lost or doubled. **The verdict is FAIL,** by the delays below.

| Commit, seed | Held | Broke |
|---|---|---|
| 98d19748, 10101 | `scenes` | `calls-follow-sends` in `rivals-near`. Checks of bystanders in `near`, `far`, `cuts` and `rivals-far`. The check's own mistakes, in all four `rivals` parts |
| eab857d3, 10102 | `rivals-near` | Checks of bystanders in `far` and `cuts`, and `healed-cluster-serves` in `far`. Slow bystanders: 18 of 37,994 in `grid`, 5 of 2,503 in `rivals-cuts`, 1 of 1,778 in `rivals-far` |
| 05c195c5, 10104 | `rivals-cuts` | 6 slow bystanders of 10,561 in `near` |
| 96bcbde0, 10105 | `scenes`, `rivals-near` | 15 slow of 8,684 in `cuts`. In `far`, 24 slow and 16 with an error of 12,070, and `carries-on` in 3 of 1,228 |

`long` and `rivals-long` did not run. The harness ran once, on 2807ecf8 with seed 10103, each usual fault, `--abandon` and a restore. It held over 64,117 requests, and its `carries-on` judged nothing.

### Found, and mended

| Find | Measured | Afterwards |
|---|---|---|
| A call passed its object's earlier send that waited for room | 20 of 1,775 calls in a flood, and none of 14,642 under kills | None of 1,682 |
| "Trade, record, count the buyer's items" went one at a time | 2,584 ms for the median of 40 buyers at 40 ms, against 269 on 7cc21189 | 251 ms |
| A read whose bound could not be met never raised `stale` at a busy object, since each new run began its tries again | With ten other events a second the event timed out, where 7cc21189 raised after 255 ms | `far` had no such timeout |

### Still failing

- **[Bug 380](../bugs/380-question-delays-its-client.md)** fits 6 of the 6 slow bystanders in `near`, 21 of 24 in `far` and 14 of 15 in `cuts`. It repeats alone, and with two events on an idle cluster.
- **A contested `compare` seems to hold its cell.** It reads its own state and then counts fresh, so by the rule it takes the gate, for about 600 ms at 40 ms. A `push` to that cell then outlasts its 400 ms and tries again.
  Of the 16 errors in `far`, which include the three of `carries-on`, 13 were such pushes beside a `compare`, and one an `overloaded` beside four. Two short pushes had none beside them, and look like resends. It repeats alone, and needs no fault: 4 of 142 calm pushes tried again.
  7cc21189 had no such error. The rule allows the wait, but a record cannot show who has the gate, so the checks got no exemption.
- **Two `book`s and two `push`es** were slow, each over a second after the failed node's return. They were not traced.
- The slow bystanders of `rivals-cuts` did not repeat alone. `rivals-far` and `grid` were not run alone.

### Also seen

- A retry loop around a call holds its object, even if it uses no state. At 40 ms, four a second overloaded an agent with no fault, until the loop said `hold = false`.
- A handler whose only write or call was refused, as `denied` or `not_found`, says `had_effect` and is listed, though nothing of it stands.
- The standard mix's bells collect listed timeouts during faults, so `lanternfall_failed_deliveries` stays above 0 until someone clears them.
- The 10 s that `isolation-behind-an-upgrade` sometimes showed was the check's doing. A deploy through the paused node took 10,013 ms, and through the others 104 to 145.
  The event behind `_upgrade` ended within 1 ms of the call that it waited for, after about 210 ms.
- The check's own mistakes were three. It recorded a second trade in the turn that then failed, charged a refused request with another's mark, and did not look for listed handlers in the background load.

## The gate, on d4b0b338

An independent run of nine parts, with seeds 9401 to 9409, made 1,256,121 requests through 238 faults. Nothing was lost or doubled, and nothing panicked. The fault harness held too, though its `carries-on` judged nothing.

| Parts | Result |
|---|---|
| `scenes`, `rivals-near`, `rivals-lone`, `rivals-far` | Held |
| `near`, `far`, `cuts`, `grid` | **41 of 77,701 bystanders were slow, and 5 were retried.** Of the slow ones, 25 fit bug 380, 14 fit a contested "read state, then count fresh", and two are not traced. |
| `rivals-cuts` | **One false entry on a list:** [bug 702](../bugs/702-a-success-is-listed.md) |

## Zones, the logged cut and the engine's nursery

On 6b466905, three parts ran on a saturated host, with seeds 20802 to 20804. `rivals-cuts` held. `near` had one break of a client's order, which fits bug 800, and slow or retried bystanders. `rivals-far` found bug 802. [Both bugs are fixed.](../bugs/README.md)
A tester's 13 runs with zones, old disks, upgrades and 88 restores had no wrong answer in 262,286 requests.

On 462d7ae7, nine parts with seeds 20901 to 20909 made 1,285,408 requests through 245 faults. Nothing was lost, doubled or out of order. No part has zones.
The fault harness held too, though its `carries-on` judged nothing.

| Parts | Result |
|---|---|
| `near`, `scenes`, `rivals-near`, `rivals-far`, `rivals-cuts`, `rivals-lone` | Held. One of the 30 backups of `rivals-near` failed, which was not traced. |
| `cuts`, `grid` | **7 of 59,156 bystanders were slow.** Those that the report shows look like bug 380. |
| `far` | **11 of 11,198 were slow, and four pushes were tried again,** two of them after healing. The pushes look like the contested `compare` above. None was traced. |

## A part with zones

`zones` kills, cuts off, pauses and empties one zone of three under load. These runs had three cores of a saturated host, where the check wants seven.

| Commit, seed | Part | Result |
|---|---|---|
| ffeeafc5, 45001; 6842495b, 45003 | `zones` | No request failed or waited a second for a lost zone, and nothing was lost. **34 of 13,778 and 15 of 12,928 bystanders were slow.** Those shown came as a zone restarted, or look like bug 380. Not traced. |
| 6842495b, 45002 | `scenes` | Held |
| The same | `rivals-near` | **[Bug 810](../bugs/810-restore-shuffles-overdue-timers.md),** which is fixed |
| 6842495b, 20905 | `rivals-near`, with a blackout, a rolling restart, a split and a kill | Held |

The study's inputs for a late link, a slow disk and a backup in a rolling restart passed on 6842495b.

## Every part, on 8e678386

An independent run of all fourteen parts, once each, made 2,131,507 requests through 399 faults. Nothing was lost, doubled or wrong, and nothing panicked. Every check objected to its doctored record.
**The verdict is FAIL,** by the delays below, which broke 3 of the 114 checks.

Three parts ran at a time, each on five or six cores where the check wants seven. The first three shared theirs with other runs. The nodes' folders were in memory.

| Part | Seed | Result |
|---|---|---|
| `fair-near`, `fair-cuts` | 31001, 31002 | Held |
| `zones` | 31003 | **13 of 14,100 bystanders were slow** |
| `rivals-near`, `-cuts`, `-far`, `-lone`, `-long` | 31004, 31005, 31007, 31011, 31014 | Held |
| `grid` | 31006 | **6 of 47,339 were slow** |
| `near` | 31008 | **8 of 9,745 were slow** |
| `cuts` | 31009 | **5 of 10,392 were slow** |
| `far` | 31010 | **8 of 11,921 were slow, and five pushes tried again,** which broke `bystanders-get-no-error` and `healed-cluster-serves` |
| `scenes`, `long` | 31012, 31013 | Held |
| One round of the harness | 31015 | Held over 241,614 more requests. Its `carries-on` judged nothing. |

The record does not show who has the gate, so these causes are those that fit its times.

- **37 of the 40 slow bystanders fit [bug 380](../bugs/380-question-delays-its-client.md).** Each was an event at a relay, behind an earlier call there that needed a failed node. They took 220 to 394 ms, and 525 to 744 ms in `far`.
- **The rest of `far` fits [the contested `compare`](#still-failing).** A plain write took 675 ms. Five pushes took 669 to 941 ms with one retry each, three of them after healing. Each overlapped at least two `compare`s of its cell.
  Two of the pushes were resent and got the same outcome, so the checks count seven. The README has no row for this wait.

### The inputs of earlier bugs

| Inputs | Commits | Result |
|---|---|---|
| Wrong answers | 8679b98f, 8e678386 | 21 were right, and 8 show deliberate changes, all as on ffeeafc5 |
| Saved data | Both | 22 were right. `restore-lists-event-as-timer` cannot finish, as on ffeeafc5, since it retries a listed event, which is refused by design. |
| The other groups | 8679b98f, and the 27 for security and callers on 8e678386 too | 64 were right. Three show the waits of bugs 86 and 94, which are now the rule, as on ffeeafc5. |

Some set-ups were fitted to deliberate changes, and no verdict was touched. They now run `found` and build an offer with `Offer::new`. `two-old-disks-lose-changes` starts all four nodes after its power cut, and then kills one.
The 14 patches and the input that needs 76422ca were not run.

## 9 January 2027, on 05d7647b

Its product code is the last of these fixes. All runs shared one machine of 32 cores, each on cores of its own. None showed a lost or doubled change.

| Check | Result |
|---|---|
| A tester's record of clients' requests under faults, judged against 94 promises | 92 held, some judged only in part, and the figures were not judged. Isolation broke: a delete or destroy waits 1.9 s beside a sale to a stopped shard, which the manual [now lists](../waits.md). |
| The 148 inputs of the bugs of 0.2.0 | 146 were right, and [3504](../bugs/3504-a-kept-emit-takes-a-nil-addressee.md) shows. A rolling restart refused requests while its cores were shared with other inputs, and none in a second run on an idle machine. |
| The history check, seed 4042, seven parts | `near`, `cuts`, `rivals-far` and `fair-near` held. `far` had 2 slow bystanders, `down` showed [4707](../bugs/4707-bystanders-are-refused-beside-a-dead-shard.md), and `scenes` [4709](../bugs/4709-first-uses-are-slower-beside-a-paused-node.md). |
| All 13 parts, seed 4041, on ab18a030 | Nine held. `far` had 9 slow bystanders and 7 errors, which fit bug 3302. `scenes` showed 4709. `down` had 3 slow bystanders and `rivals-far` 1, which were not traced. |

The simulator ran 10,000 new seeds on db3fe5cb, of which 10 failed, and 6,000 on f2066130, of which 4 failed. Fewer than 3,000 ran on 05d7647b, and one failed.
Bugs [4706](../bugs/4706-timers-slip-after-a-hidden-pause.md) and [4708](../bugs/4708-two-waits-with-no-known-cause.md) have those that still fail, apart from 103004704. There a view's age is 36 ms too small after its reader's clock stood still, as in bug 34.
Seed 101006605 failed `serial` on db3fe5cb, whose search gave up, and was not traced.

## 10 January 2027, on 615e93ac

Its product code is the last of these fixes. All runs shared one machine of 32 cores.

| Check | Result |
|---|---|
| A tester's record of clients' requests under faults, seeds 5051 and 5052, judged against 94 promises | 91 held, some judged only in part, and the figures were not judged. Two broke, since a handler can still end half-way in a full shard ([2400](../bugs/2400-refused-call-is-passed.md)). The record's author had eased three of its checks: for timers behind an `_upgrade`, for their order across a split, and for a destroy's wait. |
| The same tester's own scripts | One [lost call](../bugs/5402-a-destroyed-objects-last-call.md), and [a start that waits](../bugs/5403-starts-did-not-wait.md) where it used to get an error |
| The history check, seed 5041, all 13 parts | Twelve held. In `far`, 4 of 11,375 bystanders had to try again and 2 were slow. They look like bug 3302's, and were not traced. |
| The log's aimed seeds | 20,000 lost nothing, and one stalled |
| `scripts/check-install`, without link-time optimisation | Passed |

The simulator ran 1,200 new seeds on 4f958282, and some hundreds on each of two later builds. None failed.

## Version 0.4.0, before its last changes

A reviewer who wrote none of the changes ran these on debug builds. A part needs seven cores of its own. Here two or three parts shared four, on a host with a load of 40 to 340, so no delay can be judged.
Seed 7401 ran on main shortly before 7a6b0e01, and seed 7402 on that commit with the fix of bug 7400. No change was lost or doubled.

| Part | Seed | Result |
|---|---|---|
| `near`, `fair-near`, `fair-cuts`, `scenes` | 7401 | All held |
| `zones` | 7401 | `batches-keep-order` found [7400](../bugs/7400-a-batch-turns-round-in-an-outage.md). Bystanders also waited or were turned away behind a reader that held their cell, as in bug 3302. |
| `zones` | 7402 | Batches kept their order. Two bystanders had to try again behind such a reader, and ten requests were slow. |
| `rivals-near` | 7401 | Slow bystanders, and eight timeouts while every owner and the disk stalled |
| `rivals-near` | 7402 | One complaint, in which [the check was wrong](../changed-tests.md#since-030-the-history-check). The same record passes the mended check. |
| `cuts` | Both | Delays, timeouts and `overloaded`. A fresh read took 60 to 230 ms with no fault. They were not traced one by one. |
| `far` | 7402 | 37 errors and 44 delays among 9,266 bystanders, three retries after the healing, and a slow send. Those that were shown look like bug 3302's, and were not traced. |
| `grid` | 7402 | 14 slow bystanders. The 119 hangs were requests that were open when the load stopped, which the recorder timed wrongly. |
| `rivals-cuts` | 7402 | Delays and timeouts. Two hubs gave up after 150 tries of at most 300 ms, though their calls back had run. A calm peek took 283 ms. Two checks missed their doctored records. |
| `rivals-cuts` | 7403 | On a calmer host, with the same build. It met the wrong check again, and its record passes the mended one. |
| `near` | 7403 | With the same build. Of 10,453 bystanders, 275 were slow and two had to try again. They were not traced. |
| `down` | 7402 | The first run ended before its backup did. In the second the recorder stalled for most of the time, and gave up on 12 pushes after 90 s. That broke three checks of exactness. Each cell's surplus is exactly its number of such pushes. |

`rivals-far`, `rivals-lone` and the long parts were not run.

### Aimed scripts

| Aim | Result |
|---|---|
| A batch of 300 events behind a holder, and through a pause or kill of one or two members | Each applied once, and a resend got its outcome. The order broke: bug 7400. |
| A batch whose body or answer is cut, four copies at once, bad lines, and 7,000 overlapping calls of a creator | Right |
| 3,500 overlapping Python calls, beside calls that fail or are slow | [Bug 7401](../bugs/7401-anothers-resend-reorders-overlapping-calls.md) |
| A key with and without quotes, on ten routes | One outcome |
| 400 watches and listens through a rolling upgrade from 0.3.0, its finish, a pause of 12 s and a kill | Every watch ended on the newest version, apart from those with a bound of 0, which were told that they were lost, on 0.3.0 too. No gap went untold. |
| 3,000 watches and listens through a join with splits, a pause and a kill | Right |
| One, two, three and all four nodes started on copies of their folders, together and in a hasty roll | The cluster came up each time, with every write |

The generation counter, the tokens beyond a cut and the C library were only read. Hosts files, renewals and feeds' cursors were neither read nor tried.

## 62df2895, on a quiet machine

This has the cures for 0.4.0, the rebuilt watches and both series of speed patches, in the `quick` build. Each part of the history check had eight cores and the new seed 81127.

| Check | Result |
|---|---|
| The history check | 12 of its 13 parts held. In `far`, 5 of 11,232 bystanders had to try again, and 7 were slow, the slowest shown by 0.8 s. They were not traced. b9587499 fails the same two checks of that part. |
| The simulator | 500 seeds from 8112700 held. |
| A pause with 50,000 watches a node | No write failed, and nodes were back at 0.03 of a core 30 s later. |
| 200,000 idle watches a node | 0.03 of a core, also after a pause |

## 8d8a50da, after reaches, placement by cost and things

A reviewer who wrote none of these changes added promises 102 to 125 to [the list](../../tests/history/README.md), the fault `splits`, and a race for things.
All 14 usual parts then ran once with the new seed 130417, on the `quick` build. Four ran at a time, each on seven cores, with the nodes' folders in memory. For its first minute, a trial run shared cores with `rivals-cuts` and `grid`.

They made 2,229,461 requests through 409 faults. Nothing was lost or doubled, nothing panicked, and every check objected to its doctored record.
**The verdict is FAIL,** by `far`. Further runs of that part found **[bug 9900](../bugs/9900-a-call-behind-a-reader-is-passed.md),** a wrong order that is new.

| Part | Result |
|---|---|
| `near`, `grid`, `cuts`, `zones`, `leases`, `down`, `scenes` | Held |
| `rivals-near`, `-far`, `-cuts`, `-lone` | Held |
| `fair-near`, `fair-cuts` | Held. Each of 3,054 chairs had one holder at the end, and in every backup that had it. |
| `far` | **Of 11,069 bystanders, 11 had to try again and 11 were slow. One more retry broke `healed-cluster-serves`.** |

All 12 splits by hand succeeded, of which nine had their owner killed or paused. No load was made to be uneven, and the long parts were not run.

### What broke in `far`

The record does not show who has the gate, so these causes are those that fit its times.

| Complaints | What they were |
|---|---|
| 11 errors | Five pushes and their resends. Each push timed out once while a `compare` was open at its cell, as in [bug 3302](../bugs/3302-a-reader-has-a-write-time-out.md). |
| 6 slow requests | The same five pushes, and an `inc` of 688 ms beside four `compare`s |
| 5 slow requests | Each was a `look` of 531 to 728 ms, whose agent had a push open to the same cell. A read waits for its own object's letters to its target. |
| `healed-cluster-serves` | A resend, which got the kept outcome of a push from 2.55 s before. That push had tried again beside two `compare`s. |

So `healed-cluster-serves` shows bug 3302, and no slow healing. With no fault under way, 1 of 151 pushes tried again before the first fault, and 4 of 151 after the last. Each of them overlapped at least two `compare`s, while about half of all pushes overlap none.
Unlike `carries-on`, that check counts a resend's kept retries. It was left as it is.

### The slow sends of 492d68c6

On 492d68c6, `far` had broken `isolation-of-sends-and-watches` with sends of 220 to 310 ms, 6.2 s after a killed node had started again. That record was not kept.
The time need not point to a cause. Such a node takes its four shards back about 0.65 s apart and is ready after about 4.8 s, and bystanders are watched for 2 s more.

A run of that build with the same seed, on a busy host, had two such sends of 209 and 218 ms, at 2.2 and 3.3 s. Both went to one agent. Its shard answered other requests in the usual time, but its own events waited too.
A `look` was open there for 1.8 s, while four of the agent's pushes went to the cell that it read. That fits a reader that takes the gate after two setbacks, as in bug 3302, and needs no fault. It is not proved.

To see it on 8d8a50da, `far` ran four more times, with `--rounds 4 --faults kill` and seeds 130501 to 130504. The check held in all of its 6,320 judgments. A reader now reserves only its target, which is also the likely cause of bug 9900.

| In those four runs | Result |
|---|---|
| `early-answers-once` | **Broken once, with seed 130504: bug 9900** |
| `bystanders-get-no-error` | 152 of 180,773. Each overlapped a `compare` at its cell. Of them 148 were pushes, three were `overloaded`, and one `compare` timed out. |
| `healed-cluster-serves` | Four answers to three pushes, each beside a `compare` |
| `bystanders-are-not-delayed`, `carries-on` | 140 slow requests, and four retries of pushes. They were not traced one by one. |

### Before that, on b86b2171

`fair-near`, `rivals-near` and `rivals-cuts` ran with seed 99001 on a debug build and a busy host, and gave no wrong answer. `rivals-near` showed [a blind doctor](../changed-tests.md#the-history-check-splits-things-and-one-doctor), which was mended.
In `fair-near`, 20 placings on the healed cluster were refused, which broke `the-fair-comes-to-rest`. The new load had given each a deadline of 5 ms, and now gives short ones only in the storm.

## bd867d9c

[The last check of 0.4.0](../promises.md#the-last-check-of-040) is with the list of promises.
