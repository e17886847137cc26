# Bug 1707: a dead node's streams count against their creator for longer than clients wait

**Found by** a tester of the clients.

A creator has six of its eight streams through a node that is killed. Four of them end, and must be opened again later. On real nodes it does not show in every run.

**Cause.** The owner counts a stream until its connection is closed. A switch closes a silent client after 30 s, and the clients give up after 10 s by default.

**Fix.** The owner sends creators' streams a `Paused` every 2 s, which every release's client answers. A stream that has been silent for 2 s gives way when its creator has no room for a new one.

**What was tried.** [Bug 1509](1509-calls-and-their-timeouts.md) had a stream that resumes try again after `limit`. Alone, that only turned the error into `timeout`. It now covers the four seconds at most until the old stream gives way.

**Tests.** The last two in `stories/true_streams.rs`.

**Cost.** Two small messages every 2 s for each creator's stream. A ninth stream can take the place of one whose reader has stalled, which then ends with `limit`.
