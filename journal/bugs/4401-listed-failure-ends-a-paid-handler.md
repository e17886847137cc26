# Bug 4401: one listed failure ended a paid handler in a full shard

**Fixed.** Found by a tester who checked a record of paid orders. It ended 4 of 295 in one run, and 17 of 262 in another.

**How it showed.** A paid shop called a handler that makes a send. If that one's creator had no room and any listed failure in the shard, the shop got `partial` at once.

**Cause.** The check for room to list a failure did not name the creator who lacked it. So the call was neither kept nor made again.

**Fix.** It names the creator, as every other queue's check does. The other refusals that a running handler can get were read for the same gap, and have none.

**Test.** `a_callees_send_waits_for_room_though_its_creator_has_a_listed_failure`, in `stories/room.rs`.
