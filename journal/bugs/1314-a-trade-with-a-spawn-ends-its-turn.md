# Bug 1314: a turn stands though its first trade fails, if it spawned one of the parties

**Open.** A tester of handlers found it.

**How it shows.** A shop counts a sale, spawns a chest, and makes one trade with the buyer and the chest. The buyer cannot pay. The chest exists and the sale is counted. The error has `had_effect`, and the event is listed.

**Cause.** A spawn exists only once its turn has ended, so `needs_spawn` ends the turn at a read of it or a trade with it.

**Why it is open.** No fix was built. A party votes by a hold on its row in the ledger, so a draft would need a party with no row, and views of it too. Removing the chest afterwards would not undo its `_init`.
A script avoids it by taking the payment before it spawns.

**Test.** The last of `uses-of-a-fresh-spawn.test.luau`, marked as expected to fail.
