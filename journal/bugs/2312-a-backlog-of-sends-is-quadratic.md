# Bug 2312: a backlog of sends took quadratic work

**Fixed.** A review had listed it, and the simulator showed it.

**How it showed.** One object sent to another, whose handler made a fresh read. Simulating 2,000 sends took 1.1 s, 4,000 took 3.2 s and 8,000 took 12.3 s.

**Cause.** Whenever one send left its lane, all that were parked went back to the queue, and each took a turn only to park again.

**Fix.** Sends that follow each other in a lane travel inside the first of them (`schedule/trains.rs`). Releasing only the first few was weighed. But newcomers could then pass the rest, and the rest could be logged ahead of those few.

A backlog of calls, or of sends with replies, still moves one by one.

**Test.** `stories/backlogs.rs`.

**Cost.** Eight bytes in each request.
