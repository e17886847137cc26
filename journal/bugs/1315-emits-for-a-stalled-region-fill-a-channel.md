# Bug 1315: emits for a stalled region stopped a creator's calls in a healthy shard

**Fixed.** A tester of presence found it.

**How it showed.** 300 avatars were placed in a region whose shard was down, and their HUDs went on emitting. After 17 s every call of that creator's to the avatars' shard got `overloaded`.

**Cause.** Such emits [wait with their senders](847-full-outbox-drops-emit-for-avatar.md), in the channel that all of the creator's letters to that shard share.

**Fix.** They have places of their own there. Once those are used, or two thirds of the channel's bytes, emits are refused only for avatars that have four waiting.
Dropping them instead would need a new message to tell the region's streams of the gap.

Four for each of 10,000 stalled avatars in one shard would still fill the channel.

**Test.** `emits_for_a_stalled_region_leave_room_for_other_letters`, in `stories/messages.rs`.

**Cost.** A channel can hold twice as many letters, within the same bytes.
