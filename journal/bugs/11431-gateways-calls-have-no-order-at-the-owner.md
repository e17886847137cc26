# Bug 11431: a batch's later call passed one that waited at the owner

**Fixed.** 0.4.0 has it. A tester found it (`batch-write-passes-a-waiting-write` and `batch-event-runs-the-replaced-script`).

**How it showed.** A write waited for another's handler, the next line's write passed it, and the earlier value won. An event after a change of script ran the old script. Neither needed a fault.

**Cause.** Lanes belong to sessions, and all of a gateway's callers share one. So its requests had no lanes, apart from [a frame's events](2503-an-event-over-http-passes-its-avatars-purchase.md).

**Fix.** A request may name its client, with `Order::OfClient`. A batch is one client, and the libraries name themselves in `Lanternfall-Client`. The owner keys lanes by that name and its holder, and numbers such requests as they arrive, so the order holds through several nodes.

| Weighed | Why not |
|---|---|
| Order the gateway's whole session | Strangers would wait for each other's writes, and a balancer would still reorder. |
| Start a line only when the one before it is answered | A thousand writes to one object would take a thousand commits in turn. |

**Test.** `an_event_runs_the_script_that_the_line_before_it_has_set` in `http/batches.rs`, two tests of `nodes.test.js`, and a case in `cases.test.js`.

**Cost.** It needs format 10, and until the finish a batch has the order of 0.4.0. Each request at an owner is 16 bytes larger. A library's overlapping calls wait for each other as the Rust client's do.
The name is not logged, so a failover orders waiting calls from different gateways by their arrival.
