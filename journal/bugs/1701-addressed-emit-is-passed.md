# Bug 1701: a stream shows an emit for one avatar after its object's later public one

**Open.** Found by a tester of presence.

One turn emits with `to` and then without. The region's stream has the second first, and no `missed`. It takes no fault.

**Cause.** A public emit leaves when its turn is saved. An addressed one takes two more logged letters, by way of its avatar's shard.

**What was considered.** Later emits could wait for addressed ones. All who follow the object would then wait whenever that avatar's shard is down.

**Test.** `an_emit_for_one_avatar_comes_before_its_objects_later_public_one` in `stories/true_streams.rs`, marked as expected to fail.
