# Bug 26: updates were silently lost across a sleep, against a plain write, and between branches

**Partly fixed.** Three handlers each read a value, slept and wrote it back with 1 added. All succeeded, and the total was 1. The guard against that missed some looks, and was lifted by others.

| The hole | Now |
|---|---|
| A view of `self`, or a field or key that a list lacked | Is a look |
| A store's count or top | Guards a `set` of a key that has entered the top, or if the count was 0 or went into the `set` |
| A second look that was only printed | Lifts nothing. It must be tested or written. |
| A table made from both looks | Is refused |
| `table.remove` at an old index | Is refused if that element has changed |
| A value that crossed from one branch to another | Every branch's reads count |
| A branch's trade, while a sibling changed what it had read | The run is a rehearsal, and the turn runs again with its branches in order |

A first try refused any `set` of an unread key once the count had changed. Seed 9200197 showed that ending a right handler after its effect, so it was narrowed.
So was `table.remove`: in seed 9600087 it refused to take the head of a queue, and now the element must have been read, or the index must come from the earlier look.
The `serial` check excuses one more `conflict`, but only where the rule requires it: a view of the shop, then a sleep, lock or call back, then a rival's change of that path.
Its model also requires that a write made from a view replaces the value that was seen.

## What is left

Three shapes still lose an update. A guard that refused them would refuse their twins, which the manual allows and which are right. In each pair the same looks
reach the same write in the same way, and only what the author meant differs. So no guard on looks and writes can tell them apart.

| Loses an update | Is right |
|---|---|
| A counter: `n = math.max(before + 1, n)` | A record: `best = math.max(before + 10, best)` |
| `if n > 0 then error() end`, a sleep, `if n < 9 then n = 1 end` | The same with `n = 9`, which tops up whatever is there |
| `n = copy_before + 1`, where `copy` mirrors `n` | `last_paid = price_before + 1` |

Waiting in place of refusing does not help either. Both twins would be right if the sleeper kept its claim. But a "record" that sleeps for a minute would then have its rivals refused
after 30 s, and one that waits for a rival's change would never see it. The manual says that a sleep lets others in, and plain writes pass every claim.
An independent second reading found no difference within any pair but a constant or a field's name.

Nor does running the handler again from its last effect, which a third reading considered and did not build. It treats the twins alike too: the second right one would raise its error after its effect, and the third has no look to find outdated.
And a call between the look and the sleep would leave nothing to run again.

No fix is left to try. What holds: each stretch between sleeps and locks is atomic, and overwriting an unseen change to a value that the handler has read is refused. `check` warns of all three shapes.

## Tests and cost

`crates/cli/tests/bugs/sleeps-*.test.luau`. `sleeps-and-look-alikes.test.luau` has the three pairs, with the wrong halves marked.

Some handlers now get `conflict` where they overwrote in silence. A view of `self` logs the whole state with its handler. A `world.all` with a trade and changes runs up to three
times, with one vote. Handlers' notes have format 5, and older ones replay by their own rules.

An independent try ran three races across a sleep, and one between branches through slow links, crashes and cuts. Each gave what some serial order gives.

**Independent review.** Races in new styles, judged against every serial order under cuts and crashes, found nothing. Later seeds found three holes around views, which are [bug 303](303-views-lift-the-guard.md).
