# Bug 1010: a joiner started on its neighbour's folder

**Fixed.** A tester of disks found it on real processes: node 6's command on node 7's folder started as node 7, on node 6's HTTP port.

**Cause.** A joiner compared only its binary address with the folder's node, and a machine's nodes share that.

**Fix.** It must be the node that the map knows at its HTTP address.

**Cost.** None.

**Test.** `a_joiner_refuses_the_folder_of_another_at_its_binary_address` in `crates/cli/tests/membership.rs`.
