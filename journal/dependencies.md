# Reading the code against what it relies on

The simulator runs the real raft-rs and the real Luau, but only on the paths that its workload reaches, and it has no real
sockets, clocks or files. So a model that had not written the code read it against the parts that it calls of raft-rs 0.7.0,
Luau 0.747, rustls 0.23, ring 0.17 and mio 1.2. What is said of Linux is from memory of its manual pages. Nothing below was run unless it names a test.

## Mismatches

| Relied on | What is true | Fix |
|---|---|---|
| A block whose size is a power of two is the VM's own string table, so the allocator may pass it | Luau gives a large string a page of its own, 89 bytes longer than the string. `string.rep("x", 2^26 - 89)` filled 64 MiB before the script was stopped, and Luau allows 1 GiB. Straight code also runs a few instructions past a stop, so four concatenations made 48 MiB. | `string.rep` has a guard, and a stopped script gets no large block. `a_string_whose_block_is_a_power_of_two_is_not_made_either` fails without either. |
| rustls is built without TLS 1.2, so its default versions are 1.3 alone | Cargo joins features, and the command line's HTTP client turns 1.2 on. `openssl s_client -tls1_2` connected to both ports. | The version is named. `both_ports_take_only_tls_1_3` |
| A node's later run has a later wall-clock time, so peers can refuse an earlier run's datagrams | Wall clocks may go back. Such a node took 4 to 5 s to be ready, until each peer fell back to TCP. | The data folder keeps the time of the last start. With that time put an hour ahead, one of nine nodes was twice ready again in 0.02 s, and in 3.2 s without the file. Accepting any run once was rejected: a cluster restored under the old credentials would take the old one's recorded letters. |

One concatenation of many long strings can still fill up to 32 MiB, which is a handler's whole budget, before it is stopped.

## What held

| Library | Checked |
|---|---|
| raft-rs | `become_leader` asserts that the whole log is persisted: a candidate ignores ballots until it is. |
| | `commit_apply` aborts past `min(committed, persisted)`: delivery stops there. |
| | `hup` silently declines while a change of members is unapplied: a successor tries again at each flush. |
| | A repeated vote for one candidate is granted, and without `check_quorum` no vote is refused for a lease: both are refused before raft-rs sees them. |
| | `maybe_persist` can accept an index that was overwritten twice before its sync. Acknowledgements wait for their own frame, so none rests on it. |
| | `Inflights::set_cap` in both directions with a full window; compacted entries, which lead to a snapshot that the store calls unavailable; joint changes, which never leave by themselves |
| Luau | The copied structs and the rewritten bytecode depend on one version, which `Cargo.toml` pins exactly and each new VM checks. |
| | No collection can start while values are borrowed, and the cache of key strings is dropped at every step of the collector. |
| | Whatever can raise unwinds only through `C-unwind` functions. |
| rustls | Plaintext is drained after each `process_new_packets`, so its receive limit is never met. A peer's certificate is optional in the handshake, so the hello checks for it. It renews a busy link's keys by itself. Certificates do not expire, so a wrong wall clock does not matter. |
| ring | Each run has its own key, and the nonce is the receiver and a count, so none repeats. The header is not passed as associated data, but all of it goes into the key or the nonce. |
| mio | Events are edge-triggered. A short read is taken to have emptied the socket, which mio does not promise, but epoll does for TCP. A hang-up keeps the socket in the queue until it reads 0. |
| Files | A failed sync may drop the dirty pages, so the whole frame is written again. A new or renamed file is followed by a sync of the folder. A killed process can leave a readable frame that is not durable, so a start syncs the last segment. |
| Clocks | See [clocks](clocks.md). The time is read after the input that it comes with. |

## What is only assumed

- If a sync fails and the node is killed before the retry, Linux may serve the frame from its cache and report the next sync
  as good. That disk counts as a bad one.
- A virtual machine that is resumed twice from one memory image would repeat datagram nonces.
