# The whitelist, and leaves

## The problem

Behind [a plain gate](gate.md), "count, call, return" fell from 5,000 a second to 8 at 40 ms. A handler can let go at its call only if something shows
what it will do afterwards, and that its callee cannot call back. [The old search](code-ahead.md) followed values through the whole script to find
every use. With the search for views it had 2,310 lines, and each use that it did not know was a silent wrong answer.

## Options

| Option | Outcome |
|---|---|
| Keep the search, and add timers, sends and views | Rejected. It had to be complete, and each fix had shown another gap. |
| A whitelist over whole handlers, once for each script | The first trial, in 375 lines. A loop or a `pcall` anywhere, even before the call, lost the proof. It knew one key, and no counts. |
| Have creators declare what follows | Not built. Every released script would go one at a time. |
| A whitelist from where the handler waits, on its live values | Chosen |

The walk reads the waiting coroutine's own frames, so it needs no parse of the bytecode and no cache. It knows the key in a register, the function behind an
alias and the id that will be read, because those values exist by then. Builtins are told by identity, so a script's own `print` is just a helper.
It follows helpers, jumps only forwards, and stops after 4,000 steps. Whatever it does not know loses the proof, which costs only waiting.

The old journal had rejected this option: "it would run at every wait, and tables could hide `self` at any depth". Both are true, and neither matters.
It runs only at a handler's one write or call. A table is looked through only if the code ahead does more than fetch a named field from it.

| Code ahead | One walk | Charged |
|---|---|---|
| Return the answer | 129 ns | 60 |
| Count, and return | 310 ns | 140 |
| Leave a `pcall`, set a key, count in a helper, and emit | 1.6 µs | 1,040 |

Each is the best of seven runs of 10,000, in the dev profile on a busy machine. The old search answered in 17 to 150 ns, after up to 12 ms for each script.

## Decisions

- **A count is exactly `+=` or `-=`.** Luau leaves the sum in the register that held the field, and `x = x + 1` does not. The latter would be as safe,
  but the creators' rule says what may land late, and it names the operator. Counts are the one thing that the owner cannot check afterwards.
- **An edit to a table changes every part that has been read.** Following which table came from which field was most of the old search.
  Tables from stores outlive a wait, so their keys count too.
- **An unknown key stands for its store**, and an unknown timer for all timers. Such handlers clash with each other, and still let the rest run.
  A timer with an `id` is unknown, since the walk does not look into a new table.
- **A read must have a known id.** A view of the handler's own object would use all of it.
- **Leaves are listed when a loaded script is first asked**, in about 60 µs for a small one, and not at deploy as the design had it. Released scripts need that path anyway, and a deploy
  of the same source changes nothing. So nothing is stored.
- **A leaf is judged by what it calls.** The trial followed upvalues. It missed `self:helper()`, and a helper in the script's own table led to every handler.
  Now each call must name its function, and a member's name stands for all functions under that name.
- **`check` uses the same walk.** It rehearses a handler up to each write or call, and guesses that unknown keys differ from run to run. It cannot see whether
  another script's handler is a leaf, or that a handler reads the object that it writes to.

## How it is checked

`crates/script/tests/engine/plain.rs` has over a hundred cases with their exact proofs. It also generates handlers in which any value may meet any use, runs them,
and compares what the engine saw with the proof. 40,000 seeds found no miss. Of ten planted mistakes the cases caught all, and the generator four, so
the generator alone is weak on keys that change and on reads.

The walk and the leaves are 890 lines, `check`'s advice 260, and the reading of frames 190. That is more than the trial, and three fifths of what it replaced.
