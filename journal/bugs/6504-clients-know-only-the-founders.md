# Bug 6504: clients lost the world once its founders were drained

**Fixed.** 0.3.0 has it. Four machines joined, and a `--client-file` that was made afterwards named only the four founders. Once those had been drained, its holder got `refused` for good. So did running HTTP clients, and the operator's own file.

**Fix.** Each list of nodes that is kept outside the map now follows it.

| List | Is renewed |
|---|---|
| A new client file | From `/v1/nodes`, which now gives the binary addresses too |
| The operator's file | By `drain`, before the nodes leave and after |
| A running Python or TypeScript client's | From `/v1/nodes`, every 2 s while it is in use, or 50 ms for each node if that is longer |

A file may name a proxy, or addresses behind a mapped port. To swap those for the nodes' own would cut its holder off. So a list is renewed only if it has the cluster's own addresses.
A client that is given URLs, and no file, keeps to them: its caller may mean it to use only the nearest nodes.

**Left.** A client that is idle for a whole replacement, or starts from a file whose nodes have all gone, has no one to ask. The manual says to hand out new files first.

**Test.** The first in `fleet.test.js`.
