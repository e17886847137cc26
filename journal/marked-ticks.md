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
A reader then works out 256 hashes for a timer on average, and an idle tick logs about half a byte. Counting serials up from format 9 on was tried first, and [changed keys across a restore](bugs/9300-a-restore-across-the-finish-changes-keys.md).
Keeping the hashes only for older timers would not have done: a run in an old backup can set a new timer on either side of the finish.

**No wheel was built.** The alarms' queue and tree were under 2% of an idle tick's profile, while the misses of the cache on the object's two rows were 12%.

## Result

200,000 objects ticked every 4 s on four nodes, with no other load. Both builds were `quick` and ran side by side on an overloaded host, with their folders in memory. Each run measured 4 s, soon after the objects were loaded.

| Tick | 0.3.0, µs; bytes | With marks | Aim |
|---|---|---|---|
| Changes nothing, three runs | 14.6, 14.9, 14.4; 154, 152, 151 | **28.6, 26.1, 23.4**; 201, 201, 35 | 1.5; none |
| Changes a field, one run | 15.7; 242 | 16.1; 111 | 4 |

**Ticks that change nothing became dearer here.** The likely cause is that their bytes used to start the machine's [beat](beat.md). With none, a node takes a step each millisecond, and every step logs, sends and syncs a mark for each shard.
That was not profiled. Nor is it known why two runs sent 201 bytes; snapshots after the load would be about that much. In the simulator, a further idle tick adds under 10 bytes.
The next step is to log a mark only with another record, an output, or after some tens of milliseconds, and to wake for slow repeating timers less often.

## Checks

At each snapshot, the simulator rebuilds the ledger from the log and compares it with the owner's. A story kills owners among waiting ticks, and requires each tick to run once and in its period.
Two mistakes were planted, and that story found both: leaving out the late ticks, and not working out the timers at a takeover.
