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

A malformed vector, such as the `[1, null, 3]` that a JSON encoder makes of a NaN, used to become a table. It now becomes a vector of
NaNs, which every door already refuses, so no door needed a check of its own. Backups of 0.1.0 had no vectors, and their tables stay tables.

## The sign of zero

`-0` was stored as the integer 0, so `math.atan2(y, -1)` gave -3.14 in one event and 3.14 in the next. It is now stored as a float,
and counts as a change from 0. A suspended handler's notes hold fingerprints of what it wrote, so one that had written `-0` would
have diverged in its replay. Notes therefore have a new format, and older handlers still drop the sign.

## Private names

Only top-level fields were private, so `seats[1]._hand` reached everyone. All views already went through one function, which now
descends. A store's keys count as names too. Filtering a public `top` would let a million private scores stall the core, so private keys
rank apart, and a page jumps over them, since they lie together.

## Odds

A gacha that draws a prize and then trades it got nothing for a losing roll under `want = { dragon = 1 }`: the offer refused the
pebble, and the buyer rolled again. Ignoring `want` would break the buyer's guarantee, and denying only losing rolls is the fault itself.
So the trade is denied whatever was drawn. The engine decides, and not the owner, which keeps a seed from earlier runs that this run
may not have used yet, and loses it in a failover. A replay draws again, and so knows.

## A view's creator

Suspended handlers hold views in the log, in a record with no spare field. The creator is therefore saved after the id,
in the same string, and a view from before has none. A fifth field takes a view's table from four nodes to eight, which costs 110
instructions for each view: 7,934 to 8,044 for one read, and 49,696 to 50,791 for ten. Making the field only for scripts that
mention it would have saved that, but `return view` would then depend on what else the script says.
