# Bug 1405: one creator's waiting calls left others no room

**Found by** a tester of limits and guards.

**How it showed.** 800 handlers waited with 100 KB each. A creator with one empty object got `limit` for a small field.

**Cause.** What a creator holds past its share is not counted against the others, but that was worked out for lasting memory only.

**The fix.** It is worked out from all that a creator holds, and for each holder's keys.

**Tests.** `one_creators_waiting_calls_leave_another_room_to_grow` in `crates/sim/tests/stories/neighbours.rs`.

**Cost.** None. The reserves already allowed for that memory.
