# Bug 1701: a stream shows an emit for one avatar after its object's later public one

**Fixed.** Found by a tester of presence.

One turn emits with `to` and then without. The region's stream has the second first, and no `missed`. It takes no fault.

**Cause.** A public emit leaves when its turn is saved. An addressed one takes two more logged letters, by way of its avatar's shard.

**Fix.** The object's owner now shows an addressed emit itself, if the avatar is in the region whose streams show that object (`owner/reading/homes.rs`). The emit keeps its place in a line on each stream until its letter's receipt says where the avatar is (`emit_lines.rs`). That also orders emits for avatars of different shards, those of an attachment for its wearer, and the last emit before a `delete`.

Later emits wait a second at most, and only once for a silent avatar. The emit that holds them up is then dropped, and the stream says `missed` and `synced` with no new listing. Creators' streams and watches of objects never wait. It begins with format 8.

**What the first fix broke.** Where an object changed from the old way to the new, its first new emit could pass its last old one. The simulator found that at the finish of an upgrade (seed 81000867), where the old emit now gives `missed`. A review then found it where a stream takes on an attachment's wearer. There the first new emit waits until its own copy has reached the region. A tester showed that an attachment's emit for another avatar was lost if its wearer left first. That part of the fix is undone, since a loss is worse.

**A second try, also undone.** An attachment's emits waited in its line whoever they were for, and a stream kept an avatar's part until its lines were empty. That ordered them while the wearer stayed. But around each move some still go by way of the region, and the two ways pass each other. Dropping those that were passed, with `missed`, lost 203 of 8,456 emits in a tester's run with no fault. Showing them would have broken the order for each avatar, which holds today. And 37 of 100 pairs just after an arrival were still swapped, since both went by the region, through different shards.

**A third try, which holds.** The second failed because one emit could take either of two ways. Now an attachment's emit for another avatar always goes by the region, as in 0.2.0, and the wearer's part only says where it belongs. The client holds whichever comes first until the other is there, or the owner says that the emit is for another region (`session/places.rs`). It only delays, for a second at most, and gives all that it holds when the part ends. So it can lose nothing, and one avatar's emits keep their order. The words travel as absent objects, which a client of 0.2.0 passes over.

On five real nodes, eight wearers moved about every 2 s while their attachments emitted for all, for themselves and for a hundred bystanders. No emit was repeated, lost with no `missed`, or swapped for one hearer.

| Run | Emits owed | Swapped with no `missed`: wearer staying | Coming or leaving | Lost, with `missed` |
|---|---|---|---|---|
| Before, 30 s | 11,422 | 2,215 | 556 | 0 |
| After, 30 s | 10,547 | 0 | 45 | 0 |
| Before, 100 s with a kill every 10 s | 32,270 | 5,900 | 1,252 | 46 |
| After, 300 s of the same | 95,562 | 0 | 434 | 157 |

Two earlier runs with kills had five swaps in all with the wearer staying. Their count did not allow for a wearer who left while an emit was held up, and they were not traced.

A tester of this fix found that a client which took the wearer on while the emit was being saved got its place, but not its number. It waited a second in vain, and said `missed`. Only the clients that the letter names now get either.

**An emit for the wearer.** In a run with kills, one of 23,000 came behind a later one. The run itself was not traced, but a story shows one way: an emit that is made while the stream has no part goes by way of the region, and a new owner has forgotten that later ones must wait for it. A client now drops such an emit once the wearer's own part has shown one, and says `missed` (`session/streams.rs`).

**What was considered.** Showing the emit at once to the avatars on the region's roster needs no wait, but a roster lags. Holding later emits until the second letter comes back leaves out attachments, whose two ways have different owners.

**Tests.** `stories/true_streams.rs`.

**Cost.** A public emit behind an addressed one waits for a commit of the avatar's shard. An outage of that shard that lasts over a second now loses addressed emits that used to come late, and so does a change of the object's own owner. Both say `missed`, but a Rust client of 0.2.0 does not hear the first. An emit within its region takes one letter less. An attachment's emits that follow one for another avatar wait for two commits, or for a second while that avatar's shard is down. In the runs above the median delay grew by 2 to 5 ms, and with kills the 99th percentile from 0.04 s to 0.3 s.

**What no wait can order.** An object that the stream does not show keeps its order only for each avatar. So does an attachment whose emits were made before the stream had taken its wearer on, or are still on their way when the wearer leaves.

To mend the first moments, the owner would keep the places until each stream has asked for its part. But it cannot know which of those emits a stream has had already, so each new stream would wait in vain for some. Sending all by the region makes each public emit a logged letter that a quota can refuse, and parts it from its object's views and its `delete`. Neither was built.

**The last fix.** The promise is order or `missed`, so those emits need only be told. Each emit for an avatar, and each of an avatar or attachment, now has an *order* from its shard's revision, which needs no state and outlasts a failover. It travels in the letter, and then as a word before the emit, which a client of 0.3.0 passes over.
The session compares orders as emits leave it (`session/orders.rs`), so the gateway's streams have the same check. It gives a passed emit behind `missed` and `synced`, since dropping those lost 2% of all in the second try.

A stream remembers 4,096 to 8,192 objects by name, and for the rest the highest order of each shard. So an emit that is very late draws a `missed` that it may not need. Only if its shard has also split meanwhile can it lack one.

This costs one small message for each such emit. An object that whispers to many avatars of another region draws `missed` often, and rightly.
