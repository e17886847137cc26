# Bug 83: a client stayed with two cut-off machines, and lost the whole world

Two of twelve machines were cut off from the rest, and a client linked to just those two. For two minutes it could read no healthy object.

**Cause.** A client replaced a way only if its link failed or was slow, and a cut-off switch answers at once.

**Fix.** While two or more machines acknowledge nothing, the client asks every machine that it uses on both paths. After a second it
leaves the way that fewer have answered through (`grid`'s `slow_ways.rs` and `uplink.rs`). After eight moves it rests between them, for up to a minute.

A trial replaced a way at random whenever one machine was silent. That moves every client at each single failure, and can give up a client's only good way.

An independent review found no harm to bystanders from two dead machines. With 8 of 12 cut off it found reads failing for 17 s, since the client drew other
cut-off machines and rested longer each time. Hence the eight quick moves. Resting only while most machines answer was tried first, and did not help: the cut-off side may be most of those that a client uses.

**Test.** `ways::a_client_leaves_machines_that_are_cut_off_from_the_cluster` in the simulator's stories.

**Cost.** A client cannot tell this from two machines that are down. It then changes one of its ways every few seconds at first, and later about twice a minute, while the other
carries its calls. One that is stranded is served again after about 2 s, and 1.5 s more for each other cut-off machine that it draws.

**Independent review of the quick moves.** On 20 more seeds each, with 2, 4, 6 and 8 of 12 machines cut off, reads failed for at most 0, 3, 6 and 6 s.
