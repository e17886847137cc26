# Bug 11603: a watch stayed lost after its object had shrunk

**Fixed.** A tester showed it on real processes of 0.4.0. The watch did not hear of a delete either.

**Cause.** A target that is crowded out has no replica, so its last size stood for ever.

**Fix.** Each second a shard pins four such targets, and then charges them as they are. Creators take turns, and so do each one's targets. The watchers see nothing unless the target then fits.

**Not chosen.** To resume the watch on trial would show a view and lose it again at each turn, and could crowd out a watch that works.

**Cost.** Four views a second for a shard that has lost watches. A creator with 1,000 lost targets waits up to four minutes for one that has shrunk.

**Test.** `a_watch_that_is_lost_for_room_hears_that_its_object_has_shrunk_or_gone` in `stories/budget.rs`.
