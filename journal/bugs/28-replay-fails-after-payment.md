# Bug 28: a handler's replay failed after it had taken payment

**How it showed.** `members[id] = NOVICE`, a trade, and `members[id].dues += 10` worked, but its replay "took another path". So did a
handler that made a table weak after `setmetatable`. Each buyer paid and got nothing.

**Cause.** Three things that a replay does not repeat changed what a script sees.

| What | How | Fix |
|---|---|---|
| A pause | It encoded the fields, and that swaps a frozen table for a copy | A pause leaves tables alone. `world.trade` makes the copies, whether it pauses or not |
| The collector | `__mode` could be added to a metatable later, under a computed name | Luau's own string for that key is taken out of the VM's table of strings. No script's key is that one, so no table is weak |
| The guess at a loop's next reads | It took `#` of local tables, which Luau remembers, and a table with gaps then shows. It could also spend a budget | It looks at a table's room, and its work can stop only itself |

Leaving the constant frozen across the trade was the simplest fix, but the guild above works today, and would then fail.
Freezing metatables in `setmetatable` would break `Class.__index = Class` after the first instance.

A handler that a release suspended did get copies at each pause. Its replay now makes them at each noted pause, so those that
were doomed by this bug finish.

**Tests.** `crates/script/tests/engine/unseen.rs`. It runs generated handlers in eight ways: with and without pauses, a replay at each
turn, and a trace. All must see the same.

**Cost.** A trade encodes the tables that its turn has touched once more. Notes have format 5. A constant in a nested table stays
read-only after a read that had to wait, as it did after one that had not.

An independent review killed the owner of a traced handler that had stored a module's constant and set `__mode` under a computed name. Its replay finished rightly.
