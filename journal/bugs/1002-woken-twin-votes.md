# Bug 1002: a process that had been replaced woke, and voted with its old log

**Fixed.** A tester of disks and changes of members found it by reading, and showed it on real processes.

One of five voters stalled, and was started again on a copy of its folder. Writes were acknowledged with that twin while a zone was away. When their three holders stopped, the first process woke and elected an owner with the zone.

**Cause.** Links assumed that a boot has ended once its successor is accepted, and took it back when it answered the new challenge. It had never restarted, so it counted as proven.

**Fix.** It has three parts, and changes no message.

- A node never takes back a boot that it has replaced. If it has itself restarted since, it knows such a boot by its having met an earlier boot of its own.
- A process sees from a peer's challenge that another has been accepted in its place. It then takes a new boot id and gives up its proofs, as if it had restarted on an old disk. If that keeps happening it exits, so of two that both run, one is left.
- Among five, a restarted voter follows no owner while two other voters have not met it. A twin that was cut off from a whole zone could otherwise save writes that the zone and the first process would overrule.

**Wrong try.** At first the woken process simply exited. In the tester's case the other four then waited for it, since two of them had restarted.

**Cost.** A restarted member of five that cannot reach two others stays behind until it can.

**Test.** `a_process_that_wakes_after_its_twin_has_served_elects_no_one` in `crates/log/tests/log/twins.rs`.
