# Bug 11428: two paused machines stalled all of a client's requests

**Fixed.** 0.4.0 has it. [Bug 380](380-question-delays-its-client.md) noted it, and a tester showed it (`admitted-8/two-paused-machines-stall-a-game-server`).

**How it showed.** The two machines that a client linked to were paused together. A write to a healthy shard waited for over a second.

**Cause.** A client left a machine for being slower than its other one, or once a link had ended. Here both were equally silent.

**Fix.** When every link has been silent for 200 ms and two round trips, the client takes another machine in place of one. The rests between its moves grow, as they do for slow machines.

**Test.** `a_client_whose_two_machines_are_paused_together_soon_takes_a_third`, in the grid's tests.

**Cost.** A client whose own network stalls for that long makes one needless connection. If the third machine is paused too, the wait is as it was.
