# Bug 1419: emits, a feed or one object's failures crowded out the rest

**Found by** testers of guards, of the known limits and of the tools.

**How it showed.** One creator's emits took all of a game server's line, and two thirds of another's were lost. A feed grew until avatars could not. And one object's sends to a suspended creator stopped all sends of its creator's other objects.

**Cause.** A stream's bytes cost a creator only CPU. A feed could take its creator's whole share. Failures had one quota for all of a creator's objects.

**The fix.** A creator's queue rests if its emits to followers pass 8 MiB a second in a shard. A feed stops growing at a quarter of the budget. An object with no failures of its own is excused half of the largest list. Counting an object's own failures twice was tried first, but took away part of the 32 MiB that the manual gives.

**Tests.** Those about emits, a feed and refused sends in `stories/neighbours.rs`.

**Cost.** Under a budget of 256 MiB, a feed keeps less than 64 MiB.

The tester's script for emits now fails in its set-up: the flooding creator gets `overloaded` for its ninth screen. With the screens made before the stream is opened, all 100 of the other creator's emits arrive, and 27 on 0.2.0.
