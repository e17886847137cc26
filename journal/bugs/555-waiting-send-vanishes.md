# Bug 555: a send that waited while its object went was on no list

**Fixed.** A delete gives the sends back in slices of 256 KiB, oldest first, tries none meanwhile, and removes the object last. `world.destroy` raises `conflict` while they do not fit in one slice.
A send that is being tried has had no effect and can only fail, so it goes back in the entry of the removal. The first plan was to refuse the destroy for it, which creators would have met by chance.
If the owner fails between two slices, the remaining sends may run before the delete comes again. Each is still applied or listed, once.

The rest of this page is of 7cc21189. Such a send goes back to its sender's list. Of those that wait on the object's own list, only the first 256 KiB do.
Found by an independent tester. Release 62b93f0 has it too.

**How it showed.** A pot read its total, reported it by a call, and destroyed itself. A send that came during the call waited for the claim, and was then neither counted nor listed. Of 50 such sends, the last 49 were on their sender's list.

**Cause.** A send is answered when its handler begins. A handler that fails is kept on its object's list, and there was no object.

**Fix.** If such a handler has had no effect, the entry that ends it posts the send back to its sender, with a mark on its name (`owner/returns.rs`). The sender's shard lists it as a refused send.
It travels as any send does, so it arrives once, through failovers, splits and backups. A deletion does the same for the sends that wait on the object's list.

The first version listed whatever came back. A creator could then have parked sends in every shard and had them all returned to one. So they now stay in their outboxes while the sender's lists are full.

| Other ways | Why not |
|---|---|
| Answer a send only when its first turn stands | It misses one that waits for a lock or sleeps, and changes the path of every send |
| List it under the destroyed object's id | It would need a new kind of entry, and a sender would not find it on its own list |

**What is left.** An object's waiting sends may take 32 MiB, and a deletion is one log entry, so it gives back 256 KiB. The rest end with the list, as the manual says.
A send that is being tried again is left to its handler, which is in no log, so a failover before that ends loses it too.
A fix is left to try for both: a list that outlives its object and is emptied in slices. It changes what snapshots and backups hold.

**Tests.** `crates/sim/tests/stories/returns.rs`. All but the one on a handler with an effect fail without the fix. The case of 2,000 waiting sends is marked.

**Cost.** A returned send can be listed after its pair's later ones, and counts towards its creator's failures. While it waits for room there, so do that creator's later sends between the two shards. A letter's name may end in `#returned`, which an earlier release refuses in a backup.

**Independent review.** On real processes, 140 sends met a destroy or a delete while they waited for a claim, a lock, a sleep, a read or a retry, or after an effect. Each ran once or was listed once, and none did both.
That held with no fault, with a kill of either owner or of all nodes at about that moment, and after a restore. Scripts and clients cannot use a name with the mark. Full lists were not tried.

**Independent review with full lists.** On real processes, up to 5,000 small sends or 1,000 of 30 KB came back while their senders' lists were full. They waited, also through a restart of all nodes or a restore, and the lists had the right counts once they were cleared.
Calls and writes between the two shards went on meanwhile. A later send to another creator's object waited, as the manual says.
