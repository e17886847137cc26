# Bug 1314: a turn stood though its first trade failed, if it had spawned one of the parties

**Fixed.** A tester of handlers found it.

**How it showed.** A shop counted a sale, spawned a chest, and made one trade with the buyer and the chest. The buyer could not pay. The chest existed and the sale was counted.

**Cause.** A party votes by a hold on its row in the ledger, and a spawn has no row until its turn ends. So the trade ended the turn.

**Fix.** The coordinator votes for such a party (`trading/spawned.rs`). The spawn, its hold, the verdict and the hold's release go into one log entry, so no format changes.
The mark is part of the legs. So a later run of the turn, whose spawn has lost its name to a rival, does not take up that vote.

The first try left the release to the usual `Commit`. A count right after the trade then missed the items, since that read was older than the hold.

A read of a spawn still ends the turn, and the manual now says so: a view has a version, which is the spawn's place in the log. So does such a trade inside `world.all`, as one after a mint does.

**Tests.** `uses-of-a-fresh-spawn.test.luau`.

**Cost.** Sales whose spawns take their names from a counter outdate each other, and go one at a time.
