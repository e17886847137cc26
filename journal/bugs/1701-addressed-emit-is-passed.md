# Bug 1701: a stream shows an emit for one avatar after its object's later public one

**Found by** a tester of presence.

One turn emits with `to` and then without. The region's stream has the second first, and no `missed`. It takes no fault.

**Cause.** A public emit leaves when its turn is saved. An addressed one takes two more logged letters, by way of its avatar's shard.

**Fix.** The object's owner now shows an addressed emit itself, if the avatar is in the region whose streams show that object (`owner/reading/homes.rs`). The emit keeps its place in a line on each stream until its letter's receipt says where the avatar is (`emit_lines.rs`). That also orders emits for avatars of different shards, those of an attachment for its wearer, and the last emit before a `delete`.

Later emits wait a second at most, and only once for a silent avatar. The emit that holds them up is then dropped, and the stream says `missed` and `synced` with no new listing. Creators' streams and watches of objects never wait. It begins with format 8.

**What the first fix broke.** Where an object changed from the old way to the new, its first new emit could pass its last old one. The simulator found that at the finish of an upgrade (seed 81000867), where the old emit now gives `missed`. A review then found it where a stream takes on an attachment's wearer. There the first new emit waits until its own copy has reached the region. A tester showed that an attachment's emit for another avatar was lost if its wearer left first. That part of the fix was undone for a while, since a loss is worse.

**The second fix.** An attachment's emits now wait in its line whoever they are for. The owner says `Away` only when the lines are empty, and a client keeps an avatar's part until it has heard that too (`session/streams.rs`). At first a quick return took that word back, and a tester showed that the stream then kept an attachment that had been deleted. A return now waits for it.

In a run with kills, one of 23,000 emits for a wearer came behind a later one. The run itself was not traced, but a story shows one way: an emit that is made while the stream has no part goes by way of the region, and nothing held later ones back if it was slow, or if a new owner had forgotten it. A client now drops an emit that comes that way once the object's own part has shown one, and says `missed`.

**What was considered.** Showing the emit at once to the avatars on the region's roster needs no wait, but a roster lags. Holding later emits until the second letter comes back leaves out attachments, whose two ways have different owners.

**Tests.** `stories/true_streams.rs`.

**Cost.** A public emit behind an addressed one waits for a commit of the avatar's shard. An outage of that shard that lasts over a second now loses addressed emits that used to come late, and so does a change of the object's own owner. Both say `missed`, but a Rust client of 0.2.0 does not hear the first. An emit within its region takes one letter less. None of this was timed.

An avatar's `delete` can come a second late. A Rust client of 0.2.0 ends a part at once, so it can miss an attachment's emit for another avatar if the wearer leaves within a commit of it.

**Left.** An object that the stream does not show keeps its order only for each avatar.
