# Bug 5700: a restarted cluster lost its ports to another

**Fixed.** CI found it, in `a_write_that_is_torn_on_every_node_costs_nothing_that_was_acknowledged`, on a commit that had passed twice before. Three nodes ended with "Address already in use".

**Cause.** `up` reserves its ports only while it runs. After the test had killed it, another `up --port 0` could pick them. The restarted `up` then kept its folder's ports although it was told to pick free ones, and ignored that it could not reserve them.
CI's log does not name the other process, so that part is inferred.

**Fix.** `--port 0` keeps a folder's ports only if they are free and can be reserved, and otherwise picks others (`crates/server/src/ports.rs`). That also covers the TypeScript tests, which run `up` on a folder that `demo` has left.
The Rust tests keep addresses across restarts, so their `Cluster` now holds the reservation itself.

**The same kind.** `kill_all` signalled every recorded process id that was in use, though a node that ended long ago may have passed its id on. It now looks at the process's command line.

**Tests.** `port_0_moves_a_world_whose_ports_another_cluster_has_taken` in `crates/cli/tests/up.rs`, which fails on the build before, and one in `ports.rs`.

**Cost.** With `--port 0`, a world's addresses can change where `up` used to fail. `cluster.json` has the new ones.
