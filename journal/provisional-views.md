# Provisional views

## The problem

A [draft](drafts.md) that rivals keep outdating takes its object's gate. With several fresh reads it kept the gate for as many round trips, and a write with a short timeout failed meanwhile ([bug 3302](bugs/3302-a-reader-has-a-write-time-out.md)).

The floor is one round trip. The handler's own state must stay as it is from the moment of its first view to that of its last, and each view's moment must be no earlier than anything that the handler had seen.

## The options

| Option | Judgement |
|---|---|
| The reader goes on with its old state | It would show a client's second write without the first |
| A script's letter takes the gate from a reader | Three letters a second would time the reader out |
| The wait does not count towards a short `timeout_ms` | A script that allows 400 ms could wait for seconds |
| Fetch the last run's targets at once under the gate, and confirm their order afterwards | The most contested reader never gets past its first read, so no run knows the targets. A `world.now()` between two reads is also later than both fetches. |
| The same, with the time frozen while the run takes its answers | It needs a second mechanism to find the targets, and a false clock |
| **Run on the replicas at once, and confirm each view by a fresh fetch** | Chosen (`running/provisional.rs`) |

A view that was in the replica when the script got it, and is still the newest at a later fetch, was the newest at that very moment. So a confirmed run is one in which each fresh read took no time.
Times, bounded views and the object's own state need no special care, and the promises of a fresh read stay as they were. The model of the rule has no outsiders' changes and no time, so it did not change.

The last read is a real one, since nothing follows it. A run learns which is last by coming to its end, a trade or a letter on provisional views. That run is a rehearsal.

## What else it needed

| Change | Why |
|---|---|
| One-turn handlers go before the next reader, as plain writes did | Most failed pushes had overlapped two readers |
| A draft with a wrong view lets those go before it tries again | So each waits for one round trip at most |
| A draft that may still guess waits for a transfer's verdict without the gate | That wait took 190 to 270 ms, and the view is about to be wrong |
| A draft keeps the gate for a quarter more than its slowest round trip, and not for twice that | A pause now lasts as long as its slowest fetch. One reader of a paused node kept an event out for 340 ms. |
| For a draft that guesses, that patience doubles only when it has run out, and leaves out waits for verdicts | It had doubled with each setback, and guessing makes many. A reader of a server that was then cut off kept events out for up to 1.6 s. It is now 387 ms in that case, where 0.3.0 has 187. |
| A reader reserves its target when it first meets its object's letters, unless it is a buyer | A `look` that met them twice took 646 ms |

## What failed

- **Hurrying every waiter that could pass.** Paused readers then ran between the gate's takers, were outdated, and all came to need the gate. A crowd of 60 buyers that had gone side by side went one at a time, and 14 were served in time.

## Measurements

Five real nodes with 40 ms between them, in quick builds on a busy host. A driver sends `far`'s mix of compares, gifts, events and pushes to ten cells, with no fault. Times are the median, the p99 and the longest, in ms.

| Build, and seconds | Pushes that timed out | A push | An event at the cell | A fresh `compare` |
|---|---|---|---|---|
| 685fb724, 60 | 18 of 2,012 | 214, 458, 493 | 86, 385, 712 | 410, 797, 1,375 |
| Provisional views, 60 | 0 of 2,089 | 212, 295, 395 | 85, 139, 288 | 385, 881, 1,249 |
| The same, but one read after another from the third wrong try under the gate, 90 | 0 of 3,080 | 219, 328, 412 | 88, 157, 299 | 401, 782, 1,473 |
| From the second, 90 | 0 of 3,040 | 219, 339, 426 | 88, 168, 324 | 393, 913, 1,564 |
| From the first, 90 | 2 of 3,071 | 219, 387, 501 | 88, 187, 396 | 404, 1,167, 1,623 |
| Every wait for a verdict without the gate, and one read after another once 3 runs in a row were wrong, 80 | 1 of 2,707 | 213, 323, 488 | 85, 160, 383 | 384, 871, 1,553 |
| Once 6 were, as in the second row, 80 | 0 of 2,722 | 213, 328, 582 | 85, 162, 326 | 385, 877, 1,484 |
| **Once 12 were, 80** | 0 of 2,681 | 213, 289, 416 | 85, 130, 183 | 378, 814, 1,227 |

Going back to one read after another is bad for everyone, so it comes late.

Seeds 1 to 200 have about 490 runs whose views are confirmed, and 220 with a wrong view.

## The history check

**`far` has not passed.** Each run had about 10,000 to 13,000 bystanders, and every check but the two of bystanders held. All but the first had `--faults kill`. Seeds 41006, 41007 and 41010 ran on four busy cores, and the rest on eight quiet ones.

| Seed | Build | Errors | Slow bystanders |
|---|---|---|---|
| 41001 | The first | 0 | An event, a `look` and a `compare` |
| 41002 | Near 8e6b8bd5 | 0 | A `compare` |
| 41003 | Near 46a571a3 | 1 | An event, and two `look`s |
| 41004 | Near b02eee1f | 0 | A `look` and a `compare` |
| 41005 | The same | 0 | A write, and two `look`s |
| 41006 | The same | 0 | Four, of which at least three were `compare`s |
| 41007 | The same | 10 | Ten. A reader of the paused node kept the gate for over a second, which led to d816023b. |
| 41008 | Between that and d816023b | 0 | A `look` |
| 41009 | The same | 0 | Two `compare`s |
| 41010 | d816023b | 0 | Three `look`s |

A bystander may take 200 ms longer than the slowest calm request of its kind. Two kinds have long tails with no fault, and the two calm seconds seldom show those.

- **A fresh `compare`** waits 190 to 270 ms for each transfer that it meets, and tries again. Drawing from the runs above, the check would name one in 29% of runs, and in 23% for 685fb724. It did in five of these ten.
- **A `look`** took 550 to 700 ms in six runs. The two that were traced had a bound of 20 ms, which cannot be met and takes four round trips to raise `stale`. In one, its own object's push came in between.
  From the code, it then waits for that and begins its four again, since `forget_open_reads` drops its count. Keeping the count is the next step.

## Planted mistakes

If a fetch's version is not compared, or a run may end on views that it has not confirmed, two cases of `writes-behind-a-reader.test.luau` fail each.
