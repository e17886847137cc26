# Bug 1419: emits, a feed or one object's failures crowded out the rest

**Found by** testers of guards, of the known limits and of the tools.

**How it showed.** One creator's emits took all of a game server's line, and two thirds of another's were lost. A feed grew until avatars could not. And one object's sends to a suspended creator stopped all sends of its creator's other objects.

**Cause.** A stream's bytes cost a creator only CPU. A feed could take its creator's whole share. Failures had one quota for all of a creator's objects.

**The fix.** A creator's queue rests if its emits to followers pass 8 MiB a second in a shard. A feed stops growing at a quarter of the budget. An object with no failures of its own is excused half of the largest list. Counting an object's own failures twice was tried first, but took away part of the 32 MiB that the manual gives.

**Tests.** Those about emits, a feed and refused sends in `stories/neighbours.rs`.

**Cost.** Under a budget of 256 MiB, a feed keeps less than 64 MiB.

**A mistake in the first fix.** Nine slowed timers kept their creator's queue a second late, so all its requests got `overloaded`. A short, slowed queue now takes requests while they are under half of it.
