# Bug 1413: a game server acted for avatars that it did not have

**Found by** testers of roles, goods and presence.

**How it showed.** A server that had handed Ada on had a bank pay away her deposit. It could also withdraw her offer, replace it under an ended stay, change an attachment with an ended stay's offer, and ask where she was. An offer at an attachment could not be withdrawn at all.

**Cause.** Only the avatar's own shard checked a stay, so an event at another object was checked only if a trade took from her.

**The fix.** One check covers the avatar that a request goes to and the one that it names. For an avatar of another shard, the request first waits for a fresh read of its stay (`callers/whereabouts.rs`). That is repeated every 100 ms until the request has had an effect, and a turn with no recent answer waits for one. So an event that has waited can still take effect just after a handover: by about 100 ms, or 750 and a round trip if the link then fails. It cannot once the same shard has checked a request of the next stay.
The region's roster would have cost nothing, but it lags in both directions: it would pass a late event, and refuse the first one of a new stay.

**A mistake in the first fix.** A tester found that it tied a sleeper to a stay that its request had never named, so the work was dropped when the avatar walked on. Such a handler now lets go of the stay at its first sleep. One that has named a stay, or has only waited for a lock or a read, still ends with `conflict`.

**Tests.** `stories/speakers.rs`. The simulator's `stays` checker now objects to a standing offer that was acknowledged after its stay. It did so in 2 of 200 seeds, both in the earlier format, which has no such question. So it leaves that rule out of seeds with an upgrade.

**Cost.** Each such event from a token with regions waits for two more round trips, and for the avatar's shard if that is failing over. Such a token can no longer name an avatar that is not placed in its regions.
