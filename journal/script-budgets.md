# Holding scripts to a budget

## The problem

No script may hold a node for 20 ms. An earlier spike found that stock Luau runs some builtins for over 20 s with no
chance to interrupt, and that 1,000 `tonumber` calls in a row took 2.4 s. The simulator also needs every run of a seed to
preempt at the same points, and the spike's interrupt counts varied with the heap.

## Count, and also read the clock

A clock alone cannot be simulated. A count alone misses work that depends on data, such as comparing two long strings. So
the engine counts, and a server takes the larger of the count and the clock.

- The count is repeatable because the collector never runs inside a slice, and is paced by bytes, where Luau would use
  the time. Three processes gave the same costs for every slice of 100 random scripts.
- Reading the clock every 256 steps or sooner took 5% of a key check. A step can be slow only on large data, so the gap now shrinks
  from 1,024 steps to one as a handler's strings grow, and a small handler never reads it.
- One reading adds at most 1.5 ms. Otherwise a paused process would fail whichever script it was running.
- That was not enough on crowded cores, where several pauses fell in one builtin and a script failed over an inventory of 5,000 kinds. Decoding
  6,000 kinds and sorting their keys took 3.4 ms of a debug build, with thousands of readings. So the clock is now the thread's CPU time, and
  it is not read inside those two, whose count misses nothing. CPU time takes a system call, so the stopwatch fills in for 250 µs at a time.
- Rewritten bytecode has a safepoint after every eight costly instructions.
- A builtin whose work grows with its arguments is charged before it runs.

## What timing found

`cargo run --release -p lanternfall-script --example hostile` runs 64 hostile scripts and three that hoard memory, and
gives the longest CPU time for which each held the thread. It found two holes that the spike had not listed:

| Hole | Held the thread | Cure |
|---|---|---|
| `math.max`, `bit32.band` or `string.char` on 7,000 long numeric strings | 0.6 to 1.0 s | Charge for the text in all arguments |
| Waiting handlers that filled one VM with different strings, until Luau grew its string table | 168 ms | Limit different strings, for a handler and for a VM |

Over four runs since the first cure, on a busy 32-core Xeon VM, the longest slice of the 64 was 6.8 to 8.6 ms by CPU time
in three, and 14.6 ms in one that was timed by the wall clock. The worst hoarder, with about 90,000 waiting branches in one VM, took
11.6 to 13.7 ms in the collector. Several creators who filled one VM together could make that pause longer; it has not been measured.

## Memory

Luau can count live bytes in only 256 categories, so it cannot say what one of 100,000 handlers holds. The engine counts
what a handler allocates, garbage included, and treats all of it as held while it waits. That is cheap and never too low,
but it stops a handler that makes 32 MiB of garbage.

The bytes that waiting handlers hold are summed for each creator, so that the refusal goes to the one who holds them.
