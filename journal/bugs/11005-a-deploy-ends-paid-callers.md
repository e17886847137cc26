# Bug 11005: a deploy to a callee ended its paid callers

**Fixed, unless the callee moves to another node or the deploy raises `state_version`.** Version 0.4.0 has it, and its changelog admitted it. A tester showed it on real nodes.

**How it showed.** A forge was deployed with one more `world.read`. Up to 39 of another creator's 40 buyers had paid, and got no sword.

**Cause.** Their calls were marked as brief, which the new code was not, so they were refused.

**Fix.** A node keeps replaced code for a minute. At first each shard kept it, and a second tester ended paid callers with a split, and with `set-script`. A marked call whose refusal would end its caller half-way runs the newest such code of which its mark is true.

| Rejected | Why |
|---|---|
| Have the deploy wait | Any stranger's open handler could then delay it |
| Keep the old code in the ledger, so that a new owner has it | Its rows name no creator, so that needs a new format, and each deploy would fill the shard for a minute |
| Have the caller take its whole object and call again | Later handlers have already overlapped with it |

**Tests.** `reaches.test.luau`, `gate.test.luau` and `other-objects-in-turn.test.luau` each had a case that required or allowed the refusal. They now require success. The stories named `superseded` have the two marked cases.

**Cost.** A caller that begins within a second of such a deploy may get the old code too. So a new check of rights in a callee can be bypassed by open callers for up to a minute.
