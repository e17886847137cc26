# Bug 2407: one object that answered no write stopped its creator's letters to its whole shard

**Found by** a tester of the core, in the fix of bug 1300.

**How it showed.** An object's `_init` was broken. Events that only added to one of its fields timed out. After 20,000 of them, a paid sale could not call a healthy object in that shard.

**Cause.** A write that has timed out must still land, so it stays in its channel. Nothing kept one target from taking all of that.

**The fix.** Once a channel is half full, a handler with no effect yet gets `overloaded` for a target at which a letter has timed out and is still open.

**Tests.** `an_object_that_answers_no_write_leaves_room_for_the_letters_to_its_neighbours` in `stories/paid.rs`.

**Cost.** Beside a failed shard, those refusals begin at 10,000 letters and not at 20,000.
