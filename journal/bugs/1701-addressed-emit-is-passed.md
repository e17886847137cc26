# Bug 1701: a stream shows an emit for one avatar after its object's later public one

**Partly fixed.** Found by a tester of presence.

One turn emits with `to` and then without. The region's stream has the second first, and no `missed`. It takes no fault.

**Cause.** A public emit leaves when its turn is saved. An addressed one takes two more logged letters, by way of its avatar's shard.

**Fix.** The object's owner now shows an addressed emit itself, if the avatar is in the region whose streams show that object (`owner/reading/homes.rs`). The emit keeps its place in a line on each stream until its letter's receipt says where the avatar is (`emit_lines.rs`). That also orders emits for avatars of different shards, those of an attachment for its wearer, and the last emit before a `delete`.

Later emits wait a second at most, and only once for a silent avatar. The emit that holds them up is then dropped, and the stream says `missed` and `synced` with no new listing. Creators' streams and watches of objects never wait. It begins with format 8.

**What the first fix broke.** Where an object changed from the old way to the new, its first new emit could pass its last old one. The simulator found that at the finish of an upgrade (seed 81000867), where the old emit now gives `missed`. A review then found it where a stream takes on an attachment's wearer. There the first new emit waits until its own copy has reached the region. A tester showed that an attachment's emit for another avatar was lost if its wearer left first. That part of the fix is undone, since a loss is worse.

**A second try, also undone.** An attachment's emits waited in its line whoever they were for, and a stream kept an avatar's part until its lines were empty. That ordered them while the wearer stayed. But around each move some still go by way of the region, and the two ways pass each other. Dropping those that were passed, with `missed`, lost 203 of 8,456 emits in a tester's run with no fault. Showing them would have broken the order for each avatar, which holds today. And 37 of 100 pairs just after an arrival were still swapped, since both went by the region, through different shards.

**An emit for the wearer.** In a run with kills, one of 23,000 came behind a later one. The run itself was not traced, but a story shows one way: an emit that is made while the stream has no part goes by way of the region, and a new owner has forgotten that later ones must wait for it. A client now drops such an emit once the wearer's own part has shown one, and says `missed` (`session/streams.rs`).

**What was considered.** Showing the emit at once to the avatars on the region's roster needs no wait, but a roster lags. Holding later emits until the second letter comes back leaves out attachments, whose two ways have different owners.

**Tests.** `stories/true_streams.rs`.

**Cost.** A public emit behind an addressed one waits for a commit of the avatar's shard. An outage of that shard that lasts over a second now loses addressed emits that used to come late, and so does a change of the object's own owner. Both say `missed`, but a Rust client of 0.2.0 does not hear the first. An emit within its region takes one letter less. None of this was timed.

**Left.** An object that the stream does not show keeps its order only for each avatar. So does an attachment, for avatars other than its wearer, which has a marked test. Its public emit can also pass one for its wearer that was made before the stream had taken that avatar on. To mend these, an attachment's emits need one way. Its owner would keep them until each stream has asked for its part, or else send them all by the region.

Neither was built. Keeping emits for streams that have yet to ask needs the attachment's owner to know the region's streams, and still leaves the copies that a wearer's move cuts off, which undid the second try. Sending all by the region makes each public emit a logged letter that a quota can refuse, and parts it from its object's views and its `delete`.
