# A receiver defers single letters

## The problem

A receiver stopped at the first letter that had no room, and the sender began the channel again every 50 ms. A second stream, the *chain*, carried whatever the sender guessed might pass.
It guessed by the number of sends to each object, since it does not know whose the objects are. So a flood over hundreds of another creator's slow objects filled the chain too ([bug 141](bugs/141-slow-creator-blocks-a-channel.md)).

## The options

Only the last was built.

| Option | Judgement |
|---|---|
| Tell the sender which objects are full, and keep the chain | A third special case. A flood to new objects would still pass the guess. |
| Each letter names the one before it between the same objects, and the receiver keeps nothing | After a failover, that one's outcome may be logged while a still earlier one's is not, so the order could break. |
| The receiver marks each pair that has a gap, and a retry clears the mark | A lost notice lets a retry clear a mark that its sender never knew of. |
| **The receiver keeps the numbers of the letters that it has left** | Chosen (`callers/deferred.rs`) |

The receiver takes a letter unless its queue is full, or an earlier one between the same objects is deferred. It sorts the deferred ones by the queue that they wait for, which is one for each creator, and asks for the oldest of each.
It alone keeps the order, so a retry may be lost, late or repeated, and needs no chain, id or round. A retry is taken only by a reign that has had the channel up to there. The sender sends what is asked for, or says that it has ended.

While a channel is held up, one frame goes again every 50 ms. Before, every open letter up to the first refused one did, which at a full line was 8,192 that had already been taken.

## What went wrong

- The first build failed three stories, whose window of 16 letters took over a second to carry a flood of 400 ahead of the letter that they time. The chain had skipped the flood.
  The window counted each letter as 2 KiB at least, though it only exists to bound bytes. It now counts true bytes, with the same bound. A letter still waits for an earlier flood to cross the wire once, which is four round trips for a full outbox.
- A call that was only behind its own object's send told its creator to refuse new work, and under half of a story's buyers were served. That word now waits until a retry has failed too.
- The receiver kept the sender's guess at what is a call back. So a call to a caller that had said `hold = false` passed 56 earlier sends, as a review showed. It now asks its own gate.

## The cost

A receiver keeps a row for each deferred letter, of which a channel has 20,000 at most. Every shard may have such a channel, so the rows count in the budget and share a sixteenth of it. Past its share a channel stops at the first letter with no room, as all once did. A letter that is deferred once loses two round trips, since the sender first asks for the list.

The tests are `channels.rs` and `waiting_letters.rs`, among the stories.
