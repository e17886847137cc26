# Bug 9101: an avatar's later event can send before its earlier event has written

**Fixed.** No release had it.

**How it shows.** An avatar's first event makes several writes, of which a late one is to a pot. Her second event sends to a teller, which reads the pot and misses that write. No error is raised.
The manual lets another object see handlers half done. But it also says that one avatar's later event sees the earlier one's changes, and a creator may take that to cover its sends.

**Cause.** A turn's send waits for older [reaches](../building-reaches.md) only if it clashes with their premises, or they can still use its target. These two handlers share only their avatar, which keeps the later one from passing and is no premise.

**Fix.** A turn that sends for an avatar waits for that avatar's older reaches, which the index of their pasts already names. A new owner notes each reach's source there too.
Making the avatar a premise was weighed. Every avatar's handler would then have one, and so would knock before its first letter.

Events with no avatar are not covered. Their only bond is their client, and one game server is the client of nearly all events, so all handlers that send would go one at a time.

**Test.** `crates/cli/tests/bugs/sends-behind-a-reach.test.luau`, also for a sender that keeps a reach, and after a failover.
