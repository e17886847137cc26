# Bug 575: an object whose handlers keep overlapping could never be deleted

Found by an independent tester, in the second fix of [bug 523](523-removal-cuts-a-handler-in-half.md).

**How it showed.** A timer set itself again and made a call of 300 ms. An operator's delete got `conflict` 37 times of 37 in 75 s, though the error said that it would succeed in a minute.

**Cause.** The minute was counted for each handler, and none lasted that long.

**Fix.** It is counted for the object, from the first refusal. That is forgotten after ten minutes, so that an old try does not make a later delete cut handlers unasked.

**Test.** `so_does_it_stop_handlers_that_keep_overlapping_unless_the_refusal_is_old` in `stories/removals.rs`.

**Cost.** A delete that is repeated for a minute now ends short handlers half-way too, as every delete did under 62b93f0.

**Independent review.** On real processes, six busy objects were all deleted, the first case after 61 s. A refusal did not count for a new object under the same id. A refused delete keeps its `conflict` under its key, so each new try needs a new key.
