# Hidden reads and second looks

Replaced by [the check of sleeps](check-of-sleeps.md).

## The problem

The guard against lost updates compares what a handler read with what is there when it writes. Two kinds of script got past it, and
each turned three successes into one change:

- One that measured a list with `rawlen`, `table.getn` or `table.maxn`. The trace knew a list of builtins, and ignored all others.
- One that read a value, slept, looked at it again in an `if`, and wrote back the first value plus one. Any new read lifted the guard.

## Builtins

The list is now of what may be ignored, and any other builtin reads all of each table that it gets. A test calls every builtin in nine
ways, each as a fast call, a plain call and under `pcall` and `xpcall`. If the results differ between two states, a later write must be refused.
`foreachi`, `gsub`, any builtin under `pcall`, `__index` and `__newindex` tables and the target of `table.move` had the same hole.

## With no effect yet

The handler starts again if it changes a field, key or count that has changed since it read it. No look is judged at all.

| Its sleeps and locks | Result |
|---|---|
| Are waited for again, as in 76422ca | One of a crowd gets through for each sleep |
| End the turn, and are answered at once | Not built. "Check, sleep, trade, record" would drop its vote at each new start. |
| **Are passed inside one turn, and the locks stay held** | The new run is a plain draft. Thirty handlers that sleep 500 ms all end within a second. |

Only a sleep of the same length is passed. Crediting the time slept would let `sleep(ends - now)` close an auction whose end had been put off.
The lengths come from the engine, since a replay rebuilds them after a failover.

## After an effect

The handler cannot start again, so a false alarm is a visible error. `sold += 1` must pass, and `sold = before + 1` must not, though both
have looked twice.

| Option | Why not |
|---|---|
| No look lifts the guard | `sold += 1` after a sleep would fail whenever a rival sold one |
| Search the coroutine for the old value | Misses `get(key) or 0` and `n + 1`, and takes a loop's counter for the value |
| Marks from the compiler, as in 76422ca | They see one function, and only its own waits. Deployed bytecode would keep its old marks. |
| Tag values under the single-step hook | Exact, but every handler whose counter changed during a wait would be replayed and run 4 to 12 times slower |
| **Note where each read stood, and follow the bytecode from there** | Chosen, and the only one built |

A read copies four return addresses. Only a write to a value in which the handler has seen a change starts a search, whose answer is kept.
Fields, paths inside tables and stores' keys share this.

| The search asks | Result |
|---|---|
| Can the older read reach the write, as data? | Built first. It missed `if before == 0 then n = 1 end`, `first = n == 0`, a table filled by a helper or under a second name, a branch's result, and one read in a loop that makes both looks. Each lost an update in silence. |
| Is the older value in any local that is in scope? | Not built. "Check, wait, check again, take it" is right, and would fail if its first check used a local. |
| **Is the older value used after any call, or put where the search cannot follow?** | Chosen. What a branch on the value sets counts as the value. Doubt now refuses, where it used to allow. |

A write that is plainly made from the newer read passes either way, so `owed -= paid` still works. The price is false alarms: `if now ~= before then n = 9 end`
is refused, as is a first check that comes after a `print` of the same local. Both need a rival's change to that very value, and a write that ignores it.

What a handler remembers only by its place in the code is no kept value: `if n == 0 then sleep; print(n); n = 1 end` has looked again, and passes.

**A wrong guess:** that only a handler which kept a table needs the trace. The `serial` checker's seed 440 read a level of 0 from a card that
did not exist, and after a sleep wrote it into the card that a rival had made. Finding no table now counts as a read of all that is later put there.

## Cost

Instructions for each event in the engine alone, by the `events` example under callgrind. The builds are the parent of `42789e9`, and `37b5c6b`,
which has some other changes too.

| Case | Before | After |
|---|---|---|
| An empty handler | 1,860 | 1,899 |
| A key check | 4,302 | 4,337 |
| A door | 10,865 | 11,056 |
| A lamp, which only uses its own state | 8,980 | 9,615 |
| A purchase | 17,162 | 17,918 |

No one function has it: the places are copied, and each touched field is larger. The effect on a whole cluster was not measured.
