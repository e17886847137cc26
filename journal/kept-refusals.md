# Which refusals a key keeps

A keyed create that could not fetch its script kept `refused` under its key for a day, so the retry that its 503 asks for
never ran. Reading every path to a key's outcome found more of the kind: events behind an `_init` that timed out, burns
behind an undecided transfer, and `overloaded` from a handler, a vote or the compiler. None of the options was measured, since they differ only in what they promise.

| Option | Verdict |
|---|---|
| Free the key at each of those places | It mends the cases, and the next refusal that is added keeps its key again |
| Free it after any failure with no effect | 76422ca promises that a handler's or a trade's refusal is the key's one outcome. A client that heard it could see a late copy apply |
| Free it after `overloaded`, and after `refused`, `stale` or `timeout` if no handler or trade began | Chosen. It is one rule in `refuse` and one in `answer`. Both clients already take those four codes as no last word |

`conflict` stays with its key even when its cause passes, because clients take it as final.

## The gateway's second copy

After a second the gateway gives up on its shared session, and asks again in another. The first copy may be on its way
still, and would find a freed key: the caller would hear "not done" of a request that then applies.

| Option | Verdict |
|---|---|
| The gateway turns each such refusal into `timeout` | It cannot tell a handler's own `refused` from the others, and every failed fetch of a script, which takes 2 s, would be in doubt |
| The owner remembers the refusal for copies that were born before it | It compares two sessions' guesses at the shard's clock, and needs a table with its own bound |
| Both copies bear one number, and the owner says `timeout` only if the second has not met its first | Chosen. It costs a few bytes in each request from a gateway |
