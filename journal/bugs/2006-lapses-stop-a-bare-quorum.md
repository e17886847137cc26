# Bug 2006: the guard against twins can stop a shard that has three members up

**Open.** The fix of [bug 1017](1017-woken-twin-of-four.md) caused it, and stays because the old bug lost writes. Testers of that fix showed four ways on real processes, all of which 0.2.0 serves.
The shard waits until an absent member is back or declared lost.

- One of four is dead, and the network fails for 1.5 s just as its drain or its automatic rebuild begins. By reading, the change of members that one holds is news to the others.
- Among five, a zone fails while a third member is paused or cut off.
- Among five, one zone is cut off, a second restarts and catches up, and the third dies as the cut heals.
- Two of four are down, a third pauses, and one of the two starts.

**Cause.** [A lapsed proof](../lapses.md) is renewed only if no twin can have served, and in these runs the members cannot show that.

**Tried.** Three more ways were mended: short reigns, a pause soon after a zone's death, and a blip during an upgrade. The first way here should yield in the same manner, if a change that one of the quorum proposed were no news.
The second guards against [bug 1016](1016-guest-set-back-with-its-memory.md), and the last looks exactly like bug 1017.

**Test.** `three_of_five_go_on_if_a_zone_fails_while_one_of_them_is_paused` in `crates/log/tests/log/twins.rs` is marked as expected to fail. The other ways have none.
