# Bug 11606: a node ran under another's id

**Fixed.** Testers showed two ways on real processes of 0.4.0. The shipped StatefulSet took a pod's number for its id, though zones deal the ids anew, and the loss of a zone then stopped most writes. A machine with a new disk and a reordered hosts file displaced its neighbour. [Bug 6000](6000-labels-renumber-the-nodes.md) had left that.

**Cause.** An empty folder has nothing to compare an id with, and a switch believed any machine that spoke for any node.

**Fix.**

- `node --host` finds the id by the host's name, and the StatefulSet uses it.
- A founder with an empty folder first asks at its own address, and asks three other machines for the map (`server`: `vacancy.rs`).
- Those may be silent. So a switch also drops a node's frames that come from a machine which the map gives to other nodes.

The StatefulSet's updates are now `OnDelete`. With parallel pods, the controller's loop in `stateful_set_control.go` waits only for pods with higher numbers, so it could take a second pod down. No Kubernetes ran.

**Cost.** A start on an empty folder waits up to a second for a silent machine. Two founders that swap addresses are not heard by a machine until it has the new file.

**Tests.** `an_empty_folder_takes_the_place_of_no_live_node` in `crates/cli/tests/node.rs`, and the test in `crates/grid/src/ports.rs`.
