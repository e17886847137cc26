# The code ahead

Replaced by [the gate](gate.md).

## The problem

A handler that waits keeps its claims only while it may touch its object again. The first claims took all code ahead as
unsure. That is right, but "count, call, return" and "read a price, call, count" then ran one at a time, and four stories
of claims could not pass. An answer that is too small is worse: a rival gets in, and an item is sold twice. The answer is
needed at every write and call, for bytecode that earlier releases stored.

## Options

| Option | Why not |
|---|---|
| Always unsure | As above. |
| Follow `self` through one function's registers, and be unsure once it is passed or captured | The first plan, not built. `pcall(function() ... end)`, `world.all` and any helper that takes `self` would claim the whole state. The auction example has such a helper. It also needs the state at each wait, to guess whether a value that is passed on is a table. |
| Look at the waiting frames' real values | Not built. It would run at every wait, and tables could hide `self` at any depth. |
| Follow values through the whole script | Chosen. |

A value is a set of origins, such as "the state", "a table inside the field `seats`" or "the table made here". Registers
are followed in the order of the code. Tables, upvalues and arguments hold all that is ever put in them. So a change to a
field's table is seen where it happens, and the state is not needed. Each call that may wait gets the sum of what follows it
in its function, and a handler's answer is the sum over its frames, which Luau's call stack gives.

The price is about 1,500 lines, where the first plan was put at 250, and a list of what each builtin does. A test fails if
the library has a name that the list lacks.

## When it runs

Storing the result at deploy would have changed the stored format and left old scripts unsure. The first version searched
as a script was loaded. That broke the test that a long run of warm reads gives way, since the search of its long function
took the first slice past its bound, for a script that never waits. Now the first turn that ends in a wait pays.

The search stops at 500,000 steps, counted as 6 ms, and the script is then unsure. A shop with a catalogue of 700 items and
100 handlers first ran out of steps, because each item was an origin. Tables of one shape now share one, and a script that never
names `setmetatable` is not searched for metamethods.

Best of seven, on one core of an AMD EPYC, in a release build without LTO. The first turn includes the search.

| Script | First turn | Asking, at each wait |
|---|---|---|
| Nothing ahead of any wait | 11 µs | 17 ns |
| Nothing ahead of this wait, but of another | 18 µs | 93 ns |
| Call, then count | 13 µs | 129 ns |
| A shop of 40 KB, and of 63 KB | 1.8 ms, 3.8 ms | 150 ns |
| Seven hostile scripts of 30 to 62 KB, all unsure | 0.2 to 12.3 ms | 92 to 127 ns |

## How it is checked

`ahead_drawn.rs` draws handlers that reach the object through tables, varargs, upvalues, metamethods, modules and branches,
and compares each wait's answer with what the engine then saw used. It runs 2,000 seeds. One run of 60,000 had 180,961
waits, 88% of them sure, and no miss. Its first run did find one: a `world.read(self.id)` looks at the state when its answer
arrives, so the waiting call is itself ahead. Six planted bugs were each caught within 73 seeds.

## What it does not know

- An id that comes from outside, as in `event.args`, is taken for another object's. Anything made from `self.id`, such as
  `self.id .. "-door"`, is taken for the object itself.
- A helper is summed over all its callers, and a field's name that is passed to one counts as computed.
- `check` names the calls at which a handler holds up another run of itself. It leaves out a price that another handler sets
  now and then, or nearly every call would get a note.
