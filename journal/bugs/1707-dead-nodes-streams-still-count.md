# Bug 1707: a dead node's streams count against their creator for longer than clients wait

**Open.** Found by a tester of the clients.

A creator has six of its eight streams through a node that is killed. Four of them end, and must be opened again later. On real nodes it does not show in every run.

**Cause.** The owner counts a stream until its connection is closed. A switch closes a silent client after 30 s, and the clients give up after 10 s by default.

**What was tried.** Since [bug 1509](1509-calls-and-their-timeouts.md), a stream that resumes tries again after `limit`. With the default timeout, that only turns the error into `timeout`. In the simulator, cutting off the client alone does not show the bug: the switches that it came through must die too.

**Test.** `a_creator_resumes_a_stream_within_ten_seconds_of_losing_its_gateway` in `stories/true_streams.rs`, marked as expected to fail.
