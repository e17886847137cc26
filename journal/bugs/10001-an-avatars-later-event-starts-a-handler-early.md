# Bug 10001: an avatar's later event started another handler before its earlier event had written

**Fixed.** No release had it.

**How it showed.** As [bug 9101](9101-an-avatars-send-passes-its-earlier-writes.md), whose fix covered only a send in the turn that was judged. The teller still missed the write if the send came from the plain code
behind one letter, from a brief callee, from a timer or from a spawn's `_init`.

**Fix.** Any turn for an avatar waits for that avatar's older reaches. A handler that keeps a reach itself is judged at each turn, so it waits only at a turn that does more than write, trade or set keys.

Making those turns wait too was tried. The last of 3,000 pairs of writes for 3,000 avatars then took 986 ms, where the story allows 600.

**Test.** `sends-behind-a-reach.test.luau`, also after a failover.
