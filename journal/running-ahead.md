# How an owner runs ahead of its log

**Replaced by [one live copy](one-live-copy.md).**

**Problem.** A hot object must take its next event before the last one is saved. But replicas and snapshots may see only
saved state, and a deposed owner must forget whatever was not saved.

| Option | For | Against |
|---|---|---|
| One ledger and an undo log | Four applies for each effect | Every effect needs an inverse, which runs only in rare faults. Saved state must be reconstructed for every fetch and snapshot. |
| The saved ledger and an overlay of unsaved objects | Little memory | Every table needs an overlay and pruning, or a second set of structures for the owner. |
| **Two whole ledgers with one `apply`** | Stepping down is dropping a value. Backups and the owner run the same code. | Five applies for each effect, and a fifth copy of each object's entry. |

The first has since replaced it, without the inverses: see [one-live-copy.md](one-live-copy.md).

We chose the third without building the others, for its simplicity. Two things make it affordable:

- Tables are in 64 parts that are copied on write. A takeover and a snapshot each clone a ledger in constant time, and the
  snapshot is encoded beside the core.
- Every effect raises one counter. Versions, hold numbers and letter numbers come from it and are never logged, and the
  gate needs only one comparison: is the saved counter past the one that this answer read?

The same choice made splits small. An owner logs the split as its last entry and steps down. Every member cuts its saved
ledger in two, and both halves start as an ordinary takeover.

**Replay is lazy.** The starting design replays all of an object's handlers before it admits an event. With 100,000
suspended handlers, that work would fall inside the one second allowed for failover. Instead each turn's record lists the
handler's locks and waits, and lost updates are found by comparing values. So nothing that a new event could disturb
lives only in the coroutine, and it is rebuilt when it next resumes.
