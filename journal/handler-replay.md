# Replaying handlers

## The problem

A handler that has had an effect must finish exactly once, even if its server dies while it waits. A waiting handler is
a Luau coroutine, and Luau cannot save one.

## Options

Only the last was built.

- Save the coroutine. That means walking Luau's private structures, and paying for the whole stack at each wait.
- Compile handlers into state machines. Every function that might wait would need it, `pcall` included.
- Note the inputs, and run the handler again. A purchase's notes are a few tens of bytes, and the cost of replay falls
  only on a failover.

## The notes

They hold each field at its first read in a turn, the version, times, the random seed, each answer, the order of
resumptions, and the outcome of each lost-update check. They are written straight into a pooled buffer, because most
handlers end without anyone taking them.

Each call and each turn's writes add a 4-byte fingerprint. A replay that asks or writes anything else fails the handler.
A seeded test runs 1,000 random scripts among other writers, moves each to a new engine at random waits, and requires
the same results, patches and calls as a run with no move.

A handler may have used 250 ms, and replaying that at once would hold the node. So it runs in slices when the handler is
next woken. Replay keeps budgets eight times larger as a backstop, so that wrong notes cannot make it run for ever.

The first version took the handler's answer and then finished the replay, as part of the resumed turn. That printed the replayed
turns' lines again, and it broke promise 3: a view's age was fixed before slices that could span many steps. It took seeds
whose nodes step only every 6 ms, as under overload, to show it. In the story that now holds it, a view lacked 23 writes that
its age claimed. The answer is now taken after the last slice (`9ada5c5`).

## Lost updates

Fields have no versions, so the check is by value. The engine keeps each field's bytes as the handler last read or wrote
them, and compares when it writes in a later turn. A field that was changed and changed back passes, which loses nothing.

Two cases needed more:

- Two branches of `world.all` that each run `self.state.n += world.call(...)` lose an update with no other handler
  involved. So each branch keeps its own last sight of a field.
- Copying the whole state, waiting, and assigning the copy back removed a field that another handler had added. A test
  found it. Listing the state now counts as reading every absent field.

This was the rule of 0.1, and it lost updates inside tables; [turns](turns.md) has what replaced it.

Nested tables are plain Luau tables, compared with their old bytes when the turn ends and then frozen. Proxies would
see each write, but `table.insert`, `table.sort` and `ipairs` ignore metamethods. Freezing has one trap:
`self.state.scores[id] = world.count(id, "coins")` takes the table before the read, so it works on a warm replica and
raises `conflict` on a cold one. The message says what to do.
