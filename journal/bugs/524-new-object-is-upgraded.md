# Bug 524: an object that was made after a deploy was upgraded from the version before

**How it showed.** Found by an independent tester, on real processes. A region's owner was killed, and a deploy of `state_version = 2` returned. The same caller made an object with 5 cents,
in the new shape. Its first event ran `_upgrade`, and it held 500 for good, in 35 of 72 tries.

**Cause.** A shard stamps a new object with the version of the code that it has. A deploy waits 100 ms for the news to spread, and a new owner or a slow link can take longer.

**Fix.** A client's creation with a script waits for a lookup of the script that began after the request came. Creations share lookups.
The first fix spared creations with no state. A tester then made one empty and wrote the new shape to it, and 28 of 72 were upgraded. The test has that case too.

Taking a lookup of up to 100 ms before would have spared most waits. It is not sound, since the deploy's 100 ms can all go on saving it, and a resend is answered at once.

**Test.** `an_object_that_is_made_after_a_deploy_has_its_version_though_the_news_is_late` in `stories/script_homes.rs`, seen failing first, with no failover too.

**Cost.** Such a creation takes one or two more round trips. If the script's home has failed it waits as in [bug 92](92-first-use-waits-for-script-home.md),
and it is `refused` if neither the home nor three of its members answer within 2 s.

**Independent review.** A tester found two faults that came from this fix, on real processes.

- Each lookup fetched the script's whole object, so a load of 100,000 objects with 20 scripts of 20 KB took 13.3 s in place of 0.7. A lookup now names the version that it has, and gets no code back if that is current.
  `a_shard_that_has_a_script_is_not_sent_it_again_for_each_creation` shows it. Waiting for a watermark would have cost no bytes either, but a script's come only every 1.28 s.
- `world.spawn` took a creation that waited for an object, so it raised `exists`, and a fresh read then found nothing, in 72 of 200 races. The spawn now wins, and the creation gets `exists`.
  `a_spawn_does_not_take_a_creation_that_waits_for_an_object` shows it.

With both mended, that load took 1.6 s, and the race went wrong 0 of 300 times. None of 12,608 objects that were made with state beside deploys was upgraded from too old a version, in four runs on five real nodes with 56 kills and pauses in all. 5,843 of those were made after the mending.
The first case remains if the client makes the object empty and then writes the new shape, and the script has no `_init`: 48 of 96 were upgraded after a kill, and 0 of 96 without.

**Independent review.** After those two fixes, the load of 100,000 objects took 1.1 s, and none of 200 races gave a false `exists`. None of 24 objects was upgraded after a failover.
Then 44,230 requests raced creations, spawns, deletes and changes of script on 12 ids, with deploys and 19 kills and pauses. No node panicked, no id stayed blocked, and no object of 453 made after a deploy answered with older code.

**Independent review.** On 84252f0a none of 24 empty objects was upgraded after a kill. All 12,000 creations with a script succeeded on five nodes 40 ms apart, half of them after a node was paused or killed. With no fault their median was 135 ms, against 125 ms on 62b93f0.
