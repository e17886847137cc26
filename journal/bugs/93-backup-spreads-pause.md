# Bug 93: a backup spread one node's pause to all trades and calls

**Fixed,** by the second fix below.

**How it showed.** With backups running and one node paused for 200 ms at a time, calls between healthy nodes took 250 ms, against 100.

**Cause.** Every shard stayed frozen until all had answered, for 250 ms on the first try and up to 1 s on later ones.

**Fix.** The taker times two rounds of requests, and freezes for 20 ms and twice the shorter one. If a node is late, the freeze lapses, and the
taker waits for that node alone before it tries again. The freeze doubles with every second lapse, so a slow cluster still gets its backup.

A cut with no freeze was considered, whose number rides every trade message and letter. It cannot order what clients do: one that burns in one
shard and then mints in another carries no number between them. That is bug 110, which needs every shard to wait briefly.

No other fix was seen then. No shard may thaw before the last has frozen, and the taker cannot tell a failed owner from a slow one but by waiting. A shorter first freeze would only shorten that wait, and spoil more tries.

**Test.** `a_node_that_is_paused_during_a_backup_holds_up_others_only_as_long_as_it_would_have_taken_to_answer` in `crates/sim/tests/stories/backup.rs`.

**Cost.** A failed node still adds up to one round and 20 ms to the wait that any backup causes, and more if it spoils try after try.

An independent review took 131 backups while it paused nodes, and none failed.

## The second fix

Freezes must overlap, but need not begin together. A shard that is slow, or has spoilt a try, is now frozen in an earlier round, and the others only once it has answered (`model`'s `backup/cutter.rs`).
So it waits for them, and their freeze no longer doubles up to a second.

**Test.** `a_node_that_stalls_whenever_it_is_to_freeze_is_backed_up_and_holds_up_no_other` replaces the one above. A node stalls for 150 ms in every try. The cut is taken, and no write between two other nodes takes 15 ms.

**Cost.** A node that fails between its last answer and its freeze still spoils that one try. The others then wait for two usual round trips and 10 ms, where a good try takes one round trip. Each such surprise adds a quarter to that limit.
