# Bug 2506: a child that was forked at a reconnection read its parent's stream

**Found by** a tester of the clients, as a lead.

**Cause.** The Python client looked for a fork after each event, but not after it had told of a new connection.

**Fix.** It looks there too.

**Test.** The last in Python's `test_regions.py`.

**Cost.** None.

## Other leads that changed nothing

| Lead | Why |
|---|---|
| A key that is used again with another `stay` gets the old outcome | An order that is settled after a handover needs just that |
| A brief key may last under two minutes past a timeout of 60 s | Its reading of the clock would have to be old. A command's is fresh, and the libraries add the time since theirs. |
| `entered` of one sensor can come before `left` of another | No order between sensors is promised |
| A region's own token cannot reach `north:worn.rug` | The id alone marks an attachment, [by design](../presence.md) |
