# Bug 132: a script that crashed or hung one node took its heirs too

**Fixed.** Found while fixing bugs 49 and 50.

**How it showed.** In bugs 49 and 50, the handler was in the log. Each new owner ran it again, so a shard lost its quorum, and a restart did
not help. Mending those holes would not stop the next one.

**Cause.** No node knew which script had struck it.

**Fix.** The engine says which script each piece of its work is for (`running.rs`). A thread beside the core (`sentry.rs`) acts when the core
aborts, faults or panics in such a piece, or spends 2 s of CPU time in it. It writes the script's hash to the node's folder and starts the program
again in the same process. The node then refuses that hash to that creator, and keeps telling all others (`node/condemned.rs`).

| Choice | Reason |
|---|---|
| The record is written at the crash | A mark that is always on disk would blame whatever ran when the node was killed, or lost power |
| The node starts itself | `up` and `host` restart no node, and two dead members of four stop a shard |
| CPU time, counted a little at each look | A paused or starved node uses none, and a hypervisor's pause counts once |
| A signal from another process blames no one | An operator may ask for a core dump at any moment |
| By hash | Any changed version runs at once |
| For one creator, and for all once it has struck for two | An independent review found that a hash alone let one creator stop a shared script, or another's copy of the text. With no second step, a shared script would strike once for each of its users |
| Others only remember it for a minute | There is no list to merge, and lifting it needs only the nodes that were struck |

An heir that takes over from a stuck owner is stuck too, until its own sentry acts. So a shard can be without an owner for about three seconds.
The collector's work belongs to no script, and is not watched.

**Tests.** `crates/server/tests/sentry.rs` plants an abort, a panic, a stack overflow and an endless loop in a real process, and checks that a
pause, an outside signal and an abort outside scripts blame no one. `crates/sim/tests/stories/condemned.rs` covers the other nodes, and the handlers that go on. An abort, a panic and an
endless loop were also planted in `print` on a cluster of five, behind repeating timers on three objects. Two or three nodes started again, and all of
another creator's 24 doors answered within 1.6 s, or 3.2 s for the loop. They did after a restart of all nodes too.

**Cost.** A message between nodes, a file, a thread, and an uncontended lock for each load and slice. A crash that is not the script's fault, such
as a failed allocation, condemns the script that was running. A script can strike three times in place of once. A condemned run that has had an effect ends half-way, and is listed.

**The other handlers.** The first fix refused the whole version, so paid handlers ended half-way, and two creators could take all of a shared script from the rest.
A strike now names its handler, and after a first turn its run, by a hash of the event. Only that run and new runs of that handler are refused.
After three different strikes the whole version is, since ten thousand sleepers could otherwise each crash a node.
That still ended blameless runs half-way. Now those that have had an effect are *withheld* (`running/withheld.rs`): they wait and are listed, until the operator lifts the strikes or deletes their objects.
They keep their locks and hold up their objects' upgrades meanwhile, and their callers time out. A turn that is preempted just as the last strike comes still fails. It all takes a flaw in the runtime, and none is known.

| Other ways | Why not |
|---|---|
| Never refuse a whole version, or try one more run each minute | Only running a handler shows whether it strikes. One creator could then restart a node for each sleeper, and stall everyone's shards |
| Refuse all runs of one handler before the whole version | Its blameless runs still end, and a script could strike seven times in place of three |

**Independent review of the clock.** An abort and an endless loop were planted in `print` again, behind timers on three objects of five real nodes. All 24 doors answered within 1 s and 5 s,
and after a restart of all nodes. The operator deleted one of the objects, and a changed version ran at once. A sound slice of 0.2 s was then stopped for 4 s at a time, and run for only 20 ms in
every 420. Neither condemned it.
