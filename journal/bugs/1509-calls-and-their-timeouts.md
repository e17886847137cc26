# Bug 1509: calls outlasted their timeout or gave up early, and streams ended for good

**Found by** testers of the clients, and by one who checked a record against every promise.

| How it showed | Cause | Fix |
|---|---|---|
| A frame of 20 events took 24 timeouts | Each resend and each key had its own | One deadline for a call, its key included |
| A Python read took 20 s on a slow line | The socket's timeout is for each read | Every read is against the attempt's deadline |
| A client with one address gave up after 65 ms | Any error that came three times ended the resends | Only a read's `stale` does |
| A write applied 1.3 s past its deadline | The gateway's wait for the list of tokens was not counted | It is taken off |
| A creator's streams ended with `limit` in a failover | The dead node's streams still counted | A stream that resumes tries again |
| A slow TypeScript reader never got its region back | The timer of silence ran while the reader worked | It is stopped |

**Tests.** Python's `test_deadlines.py`, and TypeScript's `resends.test.js`. The gateway's row is in `http/deadlines.rs`.

**Cost.** A call to a cluster that is down now takes its whole timeout.
