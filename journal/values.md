# What a value may be

## The problem

Four things changed silently between a handler and its next event, each shown on a real cluster:

| Input | Got |
|---|---|
| Users 76561198000000001 and 76561198000000002 | One user |
| `slots[5] = "gem"` | `invalid` in a new list, but accepted in a stored one |
| A handler that changed `save.visits` | `save.hotbar` went from `["axe", null, null]` to `["axe"]` |
| A stored table with a metatable, or under two names | It worked in the first event and not in the second |

## Large numbers

Refusing only the numbers that a float cannot hold would let one long id in sixteen through, and a test with such an id
would pass. So every number beyond 2^53 that is written out in digits is refused. Refusing every large float would break
games whose coins reach 1e50, and backups of worlds that already hold such numbers, so an exponent makes a number a float.
The JSON parser reads the longest integers as floats, so the text is scanned as well.

**A wrong guess:** `tonumber` first had the same rule. The test that compares random programs with stock Luau failed at
once, because Luau prints floats up to 10^21 in plain digits and `tonumber(tostring(x))` must work. Inside scripts, digits are
therefore refused only if they would print back differently.

## Gaps

| Option | Why not |
|---|---|
| Allow gaps everywhere | `#` of a list with gaps depends on its capacity. After `slots[5] = x` it is 0, and in the next event 5, so `table.insert` would go elsewhere. |
| Refuse gaps and nulls everywhere | Stored worlds hold them, clients send them, and `world.all` returns them. |
| Compare with the old bytes at the same path when encoding | A `table.remove` moves the untouched elements to other paths. |
| Scripts make no gaps, and a decoded table remembers its nulls | Chosen. The memory is a hidden metatable, so it moves with the table, and only tables with nulls pay for it. |

## Metatables and second names

Copying a table as it is assigned would make every event alike, but Luau has no hook on assignments inside nested
tables, and the script's local name would silently stop meaning the stored table. So both are `invalid`. Second names
are judged when the turn ends, so that `a, b = b, a` works.

Two exceptions are deliberate. An error from `world` may be stored, since its metatable only turns it into text. And a
module's frozen constant is stored as a copy, since it cannot change under either name.

## Vectors

Backups hold state as JSON, so a vector needs a form that comes back as a vector. A plain `[x, y, z]` would come back as
a list. The form is `{"$vector": [x, y, z]}`. At first scripts were forbidden to make a table that looks like that, but a
state can be brought to that shape a field at a time, and one creator could then have made a whole backup fail to restore.
Such a table is now escaped with another `$`.

## A view's creator

Suspended handlers hold views in the log, in a record with no spare field. The creator is therefore saved after the id,
in the same string, and a view from before has none. A fifth field takes a view's table from four nodes to eight, which costs 110
instructions for each view: 7,934 to 8,044 for one read, and 49,696 to 50,791 for ten. Making the field only for scripts that
mention it would have saved that, but `return view` would then depend on what else the script says.
