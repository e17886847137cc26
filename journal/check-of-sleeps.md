# The check of sleeps

## The problem

Others run while a handler sleeps, so `local n = state.n`, a sleep and `state.n = n + 1` can lose an update. Up to 7cc21189 a node judged that as it ran. It replayed the handler
under Luau's single-step hook, kept a tree of the paths that it read, and searched its bytecode to guess whether a write was made from the first read or the second.

That took about 2,900 lines and did not converge. Bugs 26, 304 and 545 lost updates in silence, 533 and 32 refused right ones, and each fix added a search. Bug 26 showed why:
each of its wrong programs has a right twin in which values flow in just the same way. Only the creator knows which is meant.

## Options

| Option | Result |
|---|---|
| Go on mending the searches | Cannot tell the twins apart |
| Every sleep holds the object | A door that closes after five seconds would serve no one meanwhile |
| Refuse any change to a field that has changed, as it runs | `sold += 1` would fail whenever a rival had sold one, and only in production |
| **Refuse unclear code at deploy, until it spells out `hold`** | The creator hears of it before any player does, and says which twin it is |

| Parser | Result |
|---|---|
| tree-sitter | A trial in Python used it. It is another grammar, last released in 2024 |
| `full_moon` | Well kept, but a second parser that could disagree with the compiler, and it leaves names unresolved |
| **Luau's own** | Already linked, and bounds its recursion. It needs a bridge of 200 lines of C++, which also cuts the tree off at 200 levels |

## The walk

It is an abstract interpreter. A value is the set of things that it may refer to, and the set of reads that it is made from. So aliases, helpers, modules, classes and tables of functions need no
rules of their own. The trial matched names, and missed `local wait = world.sleep`.

It accepts two things that the trial refused, since the manual had taught them: a value that is read again into a local, and a test that is made again. A test counts only if it is spelled the same and
came out the same, so `if n > 0 then return end`, a sleep and `if n < 9 then n = 1 end` is still refused.

| Scripts | Result |
|---|---|
| The 15 in `examples/`, which the manual quotes, and the workloads | None refused. Only two of them sleep or lock |
| 39 handlers written as ordinary ones: doors, cooldowns, queues, countdowns, buffs | 38 accepted at first. One set its phase in a `for`, which might have run no round. Places are now a handler's own if it set them on every path that had a gap |
| Three ordinary ones that do overwrite: a respawn, a reset of shown scores, a sleep under a lock | Refused, rightly by the rule. They need `hold = false` |
| The trial's 8 right and 12 unclear handlers | All as it wanted |
| The 35 write-backs of the old guard's tests, each in five kinds of place | All 175 refused |
| The wrong programs of bugs 26, 304, 421, 533 and 545 | All refused. So are nearly all their right twins that go through a copy or a view of `self`, which run once they say `hold = false` |
| Two of bug 303's, which use a value in one round of a loop and clear it in the next | Accepted at first, where the old guard raised `conflict`. [Now refused](#earlier-rounds-of-a-loop) |

The same author wrote the walk and the ordinary handlers, so those counts flatter it. The simulator's own interpreter of steps is too intricate for it, and spells out `hold`.

The change deleted about 3,100 lines and added nearly as many: 1,900 for the walk, and the rest for old scripts and notes. The gain is in what a creator can rely on, and not in size.

## Earlier rounds of a loop

Each round at first forgot what earlier ones had read, so that sweepers would pass. That reopened [bug 303](bugs/303-views-lift-the-guard.md#open-again). Only the last of these rules was built.

| Rule | Trouble |
|---|---|
| Forget nothing | Refuses a sweeper, whose test came out the other way in the last round |
| Forget a use once the same line is passed again | Refuses a loop that shows a level in one arm and resets it in the other |
| Forget a read once it is made again | Bug 303's loops do read again, and ignore what they get |
| **What an earlier round used counts, unless this one has used it anew on every path** | Any use will do, so a round that tests a value may clear it, though only the last one paid it out |

To use a value is to test it, store it or hand it to `world`. A table's keys do not stand for its values.
Of 44 ordinary handlers that another author wrote, it refuses no more than before. It does refuse a loop that interprets steps, such as a get, a sleep and a set, and one story's script now spells out `hold`.

## Found by an independent test

| Finding | Now |
|---|---|
| `world.write(self.id, { set = { n = n + 1 } })` wrote an old value back unseen | Without `if_version`, each field of `set` is a change like any other. No guard stops it in a stored script |
| The `conflict` advised `world.lock`, which the walk does not take as a remedy | It advises `hold`. Handlers that a release began keep the old words |
| A cooldown that stamps the time before and after its sleep is accepted, and raises `conflict` if a rival has stamped it between | The manual says so. The walk cannot tell that stamp from a `busy` flag that keeps rivals out, and without the `conflict` a rival's value would be lost in silence |
| The writer of a release's fixture could not deploy its scripts | They spell out `hold`, and meet their `conflict` by an unread field or a kept table. A fixture written so opens and restores with every check passing |

## The four shapes that it missed

The manual listed four accepted shapes that could go wrong in silence. Each came from an exemption, so each exemption was narrowed or removed.

| Shape | Now | Tried on paper, and dropped |
|---|---|---|
| `if stock > 0`, a sleep, `stock -= 1` | An old test counts against an update in place, unless the handler acted on it at once and now undoes that | Counting every old read, which refuses `emit(visits)`, a sleep and `visits += 1`. Taking any new test as enough, which passes `if accounts[id]` after `if accounts[id] >= price`. |
| Reading a debt, a sleep, and paying it | A trade or letter may use no old value, unless the handler changed its place before the gap | Refusing only if the handler changes that place later, which misses a debt that a call back clears |
| Sending a count in one round, and clearing it in the next | This round must repeat every earlier use on all its paths, or no test of anything else may decide the change | Letting emits off, which was bug 303 itself |
| Branches that may get one key | Refused. `world.all` takes `hold = false`, and a handler that is too intricate must say so too | |

More handlers now have to repeat a test, so the walk splits `and` and `or`, and knows that `a <= b` denies `a > b`. Two of our 44 ordinary handlers were of the first shape: two callers could pass a limit together. They are now refused.
A stored script still makes its updates in place and its letters, since a `conflict` after its trade would do more harm than the old test.

One exemption stays on purpose: a loop such as `while health < max do sleep; health = math.min(max, health + 5) end`, whose update bounds itself.

## Scripts that are already stored

A node walks a handler only when that reads something which has changed under it, and remembers the result. Nothing new is stored, so a later release may mend the walk. The worst handlers that were tried
took 24 ms for 100,000 steps in a debug build, so the bound is half that. A one-line handler takes 0.1 ms.

The plan was to fail any change to a changed field when the turn ends. That was wrong twice:

- It missed the commonest lost update. If the rival made 1 into 2, and the handler writes back 2, the table looks untouched. So a guarded table is frozen when it is fetched, which also lets `pcall` catch the error.
- It ended a handler in the fixtures of three releases, which sets `scores.ada` after a rival has set `scores.bo`. So values are compared at the refused place, with keys from the event filled in.

A first version also guarded a store whose count had changed, and the serial check found that the handler's own `set` had changed it.

Two older checks stay for every script. An assignment to a changed field or key that has not been read again raises `conflict`, even after `hold = false`, since that costs one comparison.
And a handler with no effect starts again, passing its sleeps, so a stored script that relied on that never meets the guard. A release's suspended handlers are walked with every wait as a gap,
since plain writes could land in any of theirs.

## Handlers that caught an old refusal

A `Lost` note says that a write was refused, by a hash of its path and line. With no hook, a replay must raise that error at the same write. It finds the path among the entries that had changed, and sets a trap.

| Trap | Misses |
|---|---|
| Freeze the table | An allowed write to another entry comes first |
| Move the entry behind a metatable | Builtins, and a loop over the table before the write |
| **Try each, at each of twelve fetches, until the replay's fingerprints agree** | A write that both would miss, with no fetch in between. Such a handler still ends as diverged |

The engine of 7cc21189 wrote 630 sets of notes for 210 handlers, in three formats. 625 replayed with the two traps alone, and all with the delays. 135 of them are kept as a test.

**The traps were then replaced.** Those handlers had few loops. Of 37 more sets of notes, from 16 handlers that go through a table or write in a loop, 30 diverged. No trap can both let a loop see an entry and stop only one of its writes.

So the replay of a release's handler now turns on Luau's hook for debuggers, as the release did, and refuses a write that fits the note (`releases/lost.rs`). Live turns and today's replays run without the hook.
Where several writes fit, a failed replay tries again and allows some: first all from one place in the code, then single ones (`releases/guesses.rs`). All 172 kept sets replay. Each attempt is a slice of its own, where up to 64 ran in one.

The search ends after 2,000 attempts. Notes of 7cc21189 name the path and the line, so they seldom need a second. Those of earlier releases name nothing, and a single line that was allowed and refused dozens of times in
one turn, in no pattern, could use them all. Only that release's own searches of bytecode could say more, and those are the code that was removed.
