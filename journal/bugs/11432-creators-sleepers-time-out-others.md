# Bug 11432: one creator's sleeping calls timed out a game server's

**Fixed.** 0.4.0 has it. A tester found it (`creators-sleepers-time-out-a-game-server`).

**How it showed.** With 4,700 batched events of 7.9 KB asleep, anyone's call to that shard through that node got `timeout` after a second.

**Cause.** A gateway had one session for all slow requests, which takes 32 MiB for a shard. Bodies of up to 8 KiB counted towards no creator's room.

**Fix.** Creators' slow requests have a session of their own, and every body in a creator's batch counts.

**Test.** `a_creators_small_calls_count_towards_its_room_for_bodies`. Only the input shows the second session's effect.

**Cost.** A fourth session for each gateway, and a lock for each line of a creator's batch.
