# Bug 1314: a turn stood though its first trade failed, if it had spawned one of the parties

**Fixed.** A tester of handlers found it.

**How it showed.** A shop counted a sale, spawned a chest, and made one trade with the buyer and the chest. The buyer could not pay. The chest existed and the sale was counted.

**Cause.** A party votes by a hold on its row in the ledger, and a spawn has no row until its turn ends. So the trade ended the turn.

**Fix.** The coordinator votes for such a party (`trading/spawned.rs`). The spawn, its hold, the verdict and the hold's release go into one log entry, so no format changes.
The mark is part of the legs. So a later run of the turn, whose spawn has lost its name to a rival, does not take up that vote.

The first try left the release to the usual `Commit`. A count right after the trade then missed the items, since that read was older than the hold.

Inside `world.all`, another branch can end the turn while such a trade is open. The trade then begins again, and the spawn votes for itself.

A read of a spawn still ends the turn, as the manual says. That is how its view shows what its `_init` has done, if the shard already has its script, as in 0.2.0. A view from inside the turn could show only the state that the script had just passed.

**Tests.** `uses-of-a-fresh-spawn.test.luau`.

**Cost.** Sales whose spawns take their names from a counter outdate each other, and go one at a time.
