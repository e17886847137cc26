# Bug 83: a client stayed with two cut-off machines, and lost the whole world

Two of twelve machines were cut off from the rest, and a client linked to just those two. For two minutes it could read no healthy object.

**Cause.** A client replaced a way only if its link failed or was slow, and a cut-off switch answers at once.

**Fix.** While two or more machines acknowledge nothing, the client asks every machine that it uses on both paths. After a second it
leaves the way that fewer have answered through (`grid`'s `slow_ways.rs` and `uplink.rs`). Its rest between moves doubles, up to a minute.

A trial replaced a way at random whenever one machine was silent. That moves every client at each single failure, and can give up a client's only good way.

**Test.** `ways::a_client_leaves_machines_that_are_cut_off_from_the_cluster` in the simulator's stories.

**Cost.** A client cannot tell this from two machines that are down. It then changes one of its ways every few seconds at first, and later about twice a minute, while the other
carries its calls. One that is stranded is served again after about 2 s, or longer if it draws another cut-off machine.
