# Iteration order

## The problem

Replay needs a handler to do the same thing twice. Luau walks a table in the order of its slots. For table and function
keys that depends on addresses. For string keys it depends on when the collector ran: an earlier spike saw the order
change in 56 of 1,000 random sequences of inserts and deletes. Replacing `pairs` and `next` is not enough, because the
interpreter runs `for k, v in t` and `for k, v in pairs(t)` itself.

## Options

| Option | Why not |
|---|---|
| Patch one line of the collector (0 of 1,000 in the spike) | We would carry a fork of Luau, and order would still depend on a table's history, with no cure for reference keys. |
| Rewrite the source | It needs a second parser that agrees with Luau's, and hostile source can overflow parsers. |
| Rewrite the bytecode | Chosen. |

Five instructions before each loop pass its iterator to a function of ours. A plain list gets an iterator that counts.
Any other table gets a sorted copy of its keys, or `invalid` if one is a table or a function. `ipairs` loops are left
alone. The price is about 500 lines tied to bytecode version 14. An unknown version or instruction is refused, and a seeded
test compares 200 random programs with stock Luau.

## Lists

Luau's own loop could be kept for plain lists, and commit b9513ac does so. In three pairs of runs on a busy machine, a
handler that sums 100 elements took 4.5, 5.1 and 4.7 µs that way, against 5.0, 9.1 and 8.7 µs with our iterator. At a
quieter moment it took 3.6 µs with ours, and 1.3 µs with `ipairs`. So ours costs about 23 ns more for each element. Ten reads in
a loop showed no difference (12.6 against 12.3 µs).

We kept ours. If the body adds keys to the list, Luau's loop goes on to walk them in slot order, and a handler that
did that could fail at a failover and at no other time. A loop that must be fast can use `ipairs`.

A loop over eight named fields takes 1.3 µs, the table's making included.

## What is left

A script can still get a result that differs between runs if it tries:

- It can add `__mode` to a metatable that is already set, under a name that it computes. The literal is refused at
  deploy, and the key at `setmetatable`.
- `#t` of a table with gaps depends on the table's capacity.

Either can only make that script's own replay fail its check, or change its own results. The first is mended in
[bug 28](bugs/28-replay-fails-after-payment.md), and the second is [bug 130](bugs/130-length-of-table-with-gaps.md).
