# Bug 462: a view that is held across an effect overwrites a newer one

**Partly fixed.** Found while fixing [bug 501](501-older-view-overwrites-newer.md). 62b93f0 has all of it.

**How it showed.** A handler read a board at price 1, and then waited for a write, a call or a second trade. A rival read price 2 and recorded it. The first handler then recorded 1.

**Cause.** A claim covers what its handler has used of its own object. This one had used nothing yet, and after its effect it cannot run again.

**Fix** (`fields_for_views`, in `owner/sightings.rs`). A turn that has seen another object, apart from its avatar, and ends in a wait counts as having read each named field that the code ahead may set without reading it.
So it claims those, exactly as if the script had read them, and a rival that sets one waits.

**What is open.** Each of these is safe if the handler reads the key or field before it waits.

| The record goes to | Why it is not claimed |
|---|---|
| A field that the code ahead also reads | Claiming those was tried. It fixed this case and passed the Luau tests, but the code cannot be told from `self.state.visits += 1`. Every door that reads its visitor, writes and counts would serve one visitor in a round trip. |
| A store's key, or a computed field | The name is not known yet, so the claim would be on the whole object. Handlers that record under a key of their own would no longer run side by side. |
| Any field, from a view of the event's avatar alone | Claiming those stopped every door, which was [bug 536](536-a-door-serves-one-at-a-time.md). It takes two overlapping handlers that view the same avatar. |
| Anything, from a call back | Its caller may have let go, and a claim for a field that it might never set would then raise `conflict`. |

To know at deploy whether a view's value can reach the write does not separate these from the handlers that must stay concurrent. A door's view decides whether it counts its visitor, just as the board decides whether the price is set.
Sharing the claim among equal views, as for [bug 536](536-a-door-serves-one-at-a-time.md), would still stop every such door whose view changes, or whose code is not plain. To raise `conflict` at the write would end right handlers half-way, after their effects.
No fix is left to try that keeps the door concurrent.

**Test.** `crates/cli/tests/bugs/views-across-an-effect.test.luau`. Its four cases of a field failed without the fix, and three others are marked.

**Cost.** Handlers that read an object other than their avatar, wait after an effect and then overwrite a field run one at a time unless they have the same views, and wait for a failed server that the holder needs.

**Independent review.** On dbfd1579, the cost falls on a door that counts a key, writes to or calls its visitor, and sets `open = true` or the name of the last visitor, though no two visitors view the same object. At 40 ms and 100 visitors a second it served 25 to 28 of 300, and at 0 ms and 500 a second 731 and 820 of 1,000. 62b93f0 served all. Without the count, or with `+= 1`, all were served.

[The gate](../gate.md) ended it: what lies ahead of a sharer is kept whole, and no one who has taken a view passes a holder.
