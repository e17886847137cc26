# Bug 11110: redeploys filled shards with code that was no one's

**Fixed.** Release 0.4.0 has it. A tester found it on real processes, as `redeploy-fills-the-shards`.

**How it showed.** A creator redeployed 750 scripts of 40 KB. Each shard that ran them held all of them whole, and other creators and new avatars got `limit`.

**Cause.** A redeploy logs its whole code in each shard that uses it. That stayed for half an hour, and counted against the shard but against no creator. Waiting handlers' code did the same.

**Fix.** Past an eighth of the shard's budget, redeployed and idle code leaves the ledger at once. What remains counts as its creator's data. All shards' whole code shares the node's room for buffers.

**Test.** `redeploys_of_many_scripts_leave_no_more_whole_code_in_a_shard_than_it_has_room_for`.

**Cost.** In such a shard, a script whose handlers wait only now and then is logged again each time.
