# Bug 10401: a slow machine's loans swamped their borrowers

**How it showed.** Of four nearly full nodes, one fell behind and lent all its shards. The other three then refused a quarter of all requests for a minute, while it stood idle. On large fleets, shards went from node to node. 0.3.0 has the same rules.

**Cause.** The director judged a borrower by its machine's counted CPU, and not by the time that its one thread had left. A lender got nothing back while its borrowers were full.

**Fix.** A loan must fit the borrowing node, and a calm lender helps nodes that suffer. [The journal](../slow-hosts.md) has the figures.

**Tests.** Those in `crates/world/src/directory/tests/hosts.rs`.
