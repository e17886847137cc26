# Drafts: when a turn runs again, and what it may reuse

**The problem.** A turn that pauses for a read or a trade holds nothing, so rivals run meanwhile. Release 7cc21189 ran it again only if a search of its bytecode said that a rival could matter, and then reused nearly every answer.
Each input that the search left out was a silent wrong answer: an older view over a newer one (bug 501), a fresh read or a refusal from before what the turn had seen (528), and a bid after the close (552).
Its claim for starved turns did not stop plain writes (381). A fresh read waited for its own object's log, which was both too little (551) and too slow (572).

**The design** is that of [the gate](gate.md), whose model checks it.

| Part | Rule | In `running` |
|---|---|---|
| Outdating | Any ended turn, change or receipt at the object makes its drafts run again | `drafts.rs` |
| A vote | It is reused for an equal trade | `recall.rs` |
| A fresh answer | It is reused while the times and versions that the script had seen are the same, nothing that it had read has changed, and no receipt has come that could have changed the target | `rivalries.rs` |
| A refusal | The same, or by any run that has no effect | `drafts.rs` |
| Starvation | Asking again is a setback. After two the draft takes the gate, and lets go if its answer is overdue. Its fresh reads then [overlap](provisional-views.md). | `drafts.rs` |
| A fresh fetch | Its owner answers once the object's changes so far are saved | `reading/readers.rs` |

## Choices

**Revisions in place of values.** A hash of the values that a turn had read misses a flag that went down and up again. So an object with drafts notes the revision of each field, key and receipt that changes, and keeps the newest 2,048 at least.
A mask of 64 bits was weighed, but a busy field would then spoil an unlucky neighbour for good. An object with no draft pays one test of an empty table, and a lone draft notes no fields.

**Where a fresh read waits.** Waiting for the reader's own log served one handler for each commit: a timer that read a neighbour and set itself again ran 48 of 200 ticks. Waiting at the owner costs nothing unless the object that is read is changing.
Such a fetch is a kind of its own, since no watermark can vouch for unsaved changes.

**A timer that every event sets to fire at once** would have its draft dropped for ever. 7cc21189 spared the fourth. Now the next run inherits a setback, so the third takes the gate.

**Bug 571** was a client's read that showed a write, and lacked the purchase that was answered before that write.

| Option | Judgement |
|---|---|
| Show the object as it was on arrival, with the awaited verdicts | No version ever had those contents |
| Stop all writes and holds for 25 ms while a read waits | Every such read delays writers, and one that is 40 ms away never ends |
| **Wait again only if a change has overtaken an undecided hold, and take no new hold meanwhile** | Chosen (`reading/doubts.rs`). Writes never wait. A trade waits 250 ms at most for each such wait |

A script's count still waits only for the holds that it finds, and reports the rest as its age.

## What it costs

60 buyers come 10 ms apart, from 40 ms away. The figures are those served within 500 ms of the last, in the simulator. The rest are served in turn. 7cc21189 served all 60 in each row, and could act on the older view.

| The handler | Served |
|---|---|
| Counts fresh, then reads a busy board or the time, and pays | 60 |
| Takes the time, counts fresh, pays and lowers a stock | 14 |
| Takes the time, counts fresh and pays, with some buyers near | 26 |
| Pays a price that follows the time, with some buyers near | 38 |
| Reads a board that the stall's own timer writes to, counts fresh and pays | 10 to 12 |

So fresh reads should come first. Likewise, 100 buyers of whom half cannot pay go side by side if a refusal only returns. If it emits, and the stock has changed, they go in turn.

## Wrong guesses

- **That only rivals make a turn run again.** A `world.all` of cold reads is rehearsed once. After `world.now()` its next run saw another time, and asked anew: six reads took 1,201 ms in place of 200. A rehearsal now keeps its first time.
- **That a draft may keep the gate for its whole timeout.** One silent buyer then stopped its rivals for 10 s, against 250 ms in 7cc21189. It now lets go after 200 ms, or twice its slowest round trip.
- **That a read must show its object's changes until it is answered.** For a handler that has let go, a trade every 30 ms kept a count fetching until it timed out. It now sees what had been done when it asked.
- **That logging a sleeper changes nothing else.** A watch's run that slept first paid twice after a failover, since what it had been told was logged only with an effect.

**Tests.** In `crates/cli/tests/bugs`: `drafts-*`, `views-*`, `crowds-*` and `clock-and-late-bids`. Among the stories: `turns`, `fresh_crowds` and `undecided`.
