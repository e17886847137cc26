# One mark for a shard's ticks

**Problem.** Every tick logged its whole timer again, even if its handler changed nothing. With 100,000 such ticks a second on four nodes, each took 145 bytes between machines. If one object in twenty ticks each second, ticks equal all clients' events.

A tick with no effect must still be known to have run. Otherwise a new owner would run a daily tick again at noon, when the object may have changed.

## Options

| Option | Outcome |
|---|---|
| A short record for each tick | Not built. It would about halve the bytes, and ticks alone would still fill the log and cause snapshots. |
| Log the time before which all ticks have run | Not built. One suspended creator would hold that time back for everyone. |
| A mark of the present time, and the names of the ticks that still wait | Chosen |
| Replay each mark on an index of the timers | Not built. Marks hardly grow the log, so snapshots are rare, and a takeover would repeat hours of ticks. |

An owner moves the timer on in its ledger, and logs `Ticks` once in the entry. When the entry ends, each repeating timer that has rung and not run is logged as *late*, and no mark applies to it until its own record moves it on.
A reader of the log keeps only the last mark. It works out the timers at a takeover, and before a snapshot, a backup's cut or a change of beat.

A tick takes the mark only in the usual case. It logs its timer as before if:

- it is late, or has missed a period, since a mark counts every period as a run;
- its object has other timers, since a tick puts its timer behind its ties;
- its serial is a milestone, as below;
- some timer of the shard is due and has not rung, as while a stop is made up.

**Serials.** A tick's [serial](../crates/model/src/serial.rs) is a hash of the last one's, and 100 million hashes would delay a takeover by a second. So one serial in 256 is a *milestone*, whose tick is logged in full.
That record has since come to [wait for the next entry](city-bottlenecks.md#what-changed), as a mark does.
A reader then works out 256 hashes for a timer on average, and an idle tick logs about half a byte. Counting serials up from format 9 on was tried first, and [changed keys across a restore](bugs/9300-a-restore-across-the-finish-changes-keys.md).
Keeping the hashes only for older timers would not have done: a run in an old backup can set a new timer on either side of the finish.

## The first result

200,000 objects ticked every 4 s on four nodes, with no other load. Both builds were `quick` and ran side by side on an overloaded host, with their folders in memory. Each run measured 4 s, soon after the objects were loaded.

| Tick | 0.3.0, µs; bytes | With marks | Aim |
|---|---|---|---|
| Changes nothing, three runs | 14.6, 14.9, 14.4; 154, 152, 151 | **28.6, 26.1, 23.4**; 201, 201, 35 | 1.5; none |
| Changes a field, one run | 15.7; 242 | 16.1; 111 | 4 |

**Ticks that change nothing had become dearer.** Their bytes used to start the machine's [beat](beat.md). With none, a node took a step each millisecond, and every step logged, sent and synced a mark for each shard.
In the idle [city](city.md), three quarters of the CPU was that fixed cost of steps.

## Marks that wait, batches and a wheel

| Change | Reason |
|---|---|
| A mark makes no entry, and joins the next | An effect of a tick is in that entry, so the two are saved together. An emit has no record, so it records the mark. So do a snapshot, a cut and a split. |
| No new deadline for a mark | The clock is logged each second while timers wait. A new owner may repeat an idle tick of that second, which no one can tell from a late one. |
| After firing, a shard rests for up to 32 ms | A fixed slack would have made every timer late. A rest delays only a timer that closely follows another, and by a fiftieth of its delay at most. |
| A mark has the time through which timers have rung, and not the present | Otherwise a tick that waits in a queue during a rest would be logged in full. |
| A wheel of 32 ms slots, each a list of changes | With steps gone, the alarms' tree was a fifth of a tick. A wheel that only forgets cancelled alarms when they ring would let a script fill memory, so a slot is settled once a third of it is cancels. |

The same 200,000 objects ticked every 4 s, on eight cores of their own on a busy host, with folders on disk. Each figure is of two spans of 4 s, less the CPU of the empty cluster, which adds 1.4 to 1.7 µs.
The changes were timed only together, and before one tick in 256 was logged.

| Tick | Before, µs; bytes | After | Aim |
|---|---|---|---|
| Changes nothing | 23.9, 22.1; 247, 38 | 2.45, 2.53; 0.2 | **Missed:** 1.5 |
| Changes a field | Not run | 5.68, 5.67; 68 | **Missed:** 4 |

Of an idle tick's 2.1 µs on the core, the engine has 0.4, waiting for the object's two rows 0.35, finding and moving the timer 0.45, and the wheel 0.2. The floor is the engine and those two misses, or about 0.7 µs.
To come near it, a tick would have to skip the creator's queue and the `Turn`.

## Checks

At each snapshot, the simulator rebuilds the ledger from the log and compares it with the owner's. A story kills owners among waiting ticks, and requires each tick to run once and in its period.
Two mistakes were planted, and that story found both: leaving out the late ticks, and not working out the timers at a takeover.

The seeds' rackets have a timer that does nothing, so marks are owed through faults. Seeds 9400100 to 9400179 fired timers 1,288 times with a mark owed.

| Planted mistake | Found by |
|---|---|
| An emit does not record its tick's mark | `a_tick_whose_only_effect_is_an_emit_does_not_run_again_under_the_next_owner`, once it counted the tick's prints. Its first form only listened, and passed. |
| A snapshot does not record the mark | The comparison of ledgers, in `the_log_makes_the_owners_ledger_while_marks_are_owed_and_ticks_wait_behind_long_turns` |
| An entry's end forgets the waiting ticks that rang after its mark's time | The property test `marks_stand_for_the_ticks_that_were_taken_and_for_no_others`. This page's stories all missed it. |
| A marked tick does not cancel its alarm | This was a real mistake, [bug 9450](bugs/9450-a-marked-tick-leaves-its-alarm.md). Two stories and an invariant now find it. |
