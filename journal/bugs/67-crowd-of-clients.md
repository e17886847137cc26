# Bug 67: a few thousand quiet clients timed out on small machines

Four machines of one busy core had 2,000 clients, which each read once a second. Of 10,000 reads 2,437 failed, and 14,823 sound links were replaced.

**Cause.** A switch put off its next packets to clients by up to 1.6 ms for each client, with no bound. Past a second the clients closed
their links, which made more packets.

**Fix.** That wait is 50 ms at most (`grid`'s `beat.rs`), which is less than a client waits before it sends again.

**Test.** `ways::a_crowd_of_quiet_clients_is_served_by_small_machines` in the simulator's stories.

**Cost.** A crowd's packets may now take more than their share of a small machine's cores. If that makes frames late, the throttle refuses the excess as `overloaded`.
The number of clients is not limited by the machine's size.

**Independent review.** With 5,000 such clients, and with 3,000 and the owner's machine paused for 2 s, every read was answered.
