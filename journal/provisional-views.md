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
| That patience does not double while the draft guesses, and leaves out waits for verdicts | In `far`, a reader that had tried many times kept an event and a push out for about 350 ms when its server was killed |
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

## Planted mistakes

If a fetch's version is not compared, or a run may end on views that it has not confirmed, two cases of `writes-behind-a-reader.test.luau` fail each.
