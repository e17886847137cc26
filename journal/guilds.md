# Judging other objects' state

## The problem

[The shops' check](serial-check.md) has a model of a shop's own state. But a hold also keeps an object's handlers apart at the objects that they call, and creators rely on that: a manager gets, and then sets.
[A rule that lets more handlers overlap](reaches.md) could lose such updates, and no seed would say so.

## Choices

A *guild* is a hall, four members, a broker and three vaults. Clients ask only the hall. Its generated handlers view, write, trade and call, up to three deep, with loops, `world.all`, calls back and short timeouts.
Targets come from arguments, constants, state and answers.

| Question | Chosen | Over |
|---|---|---|
| Where? | Objects and a checker of their own, in `crates/serial/src/guild` | More state in the shops' model. Shops send their trails to their books, so most would clash whatever else they did, and that search is already near its limit. |
| How is an order found? | Each use shows its place: it appends to a log, adds its own power of two, or reports both. The pairs must form no cycle. | A search for an order that gives the same values |
| What if no answer comes? | Logs and totals still show the changes. The last line that left a trace may be late. | Notes, which would be code ahead |

Only the chosen options were built.

## What the rule leaves open

`Use::must_follow` allows three things.

1. A letter that has timed out may land at any time.
2. Views with which a handler ends, after an effect, may show later handlers.
3. Once the hall has let go for a letter, a leaf's views and what it does after a sleep are in no order with later writes, or with later letters of that kind.

The first version lacked the second, and failed 4 of 200 seeds. The docs allow it: other objects change at any time, and a handler that only reads on runs side by side with its rivals.

Today the second and third apply to the *last* letter of any handler. The rule of reaches keeps them only between handlers with *one* letter. [The product](building-reaches.md) has kept them for the last letter, so the check is as it was.

## Planted bugs

Each was planted alone, and run on 200 seeds of the story `guilds`.

| Bug | Seeds that fail |
|---|---|
| Every write and call of the hall's says `hold = false`. This one stays as a test. | 165 |
| Any callee is taken for a leaf, so the hall lets go for its last call | 46 |
| A handler's first write lets others in | 37 |
| A view does not wait for a declared letter to its target | 21 |
| A call that holds does not wait for declared letters | 11 |
| A handler that has taken a view may pass | 10 |

## What it found

Seeds 10,000 to 13,000 of the story pass, half of them with crashes. It has found no bug in the product. Two more alarms were the checker's own, which at first allowed only `timeout` when nothing had failed.

- A hall refuses a visit with `overloaded` if its queue would not reach that visit in time.
- A callee that outlasts its call, and then calls back, can deadlock with the hall's next call to it. One of them gets `conflict`, as the docs say.
