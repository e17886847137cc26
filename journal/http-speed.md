# The cost of an HTTP event

**Problem.** A key check over HTTP cost 32 µs, several times its cost by the binary protocol. Each step was measured with
`scripts/measure-http`, in key checks for each second of server CPU. The middle rows are single runs of builds without link-time optimisation.

| Step | Key checks |
|---|---|
| 0.1.0 | 30,900 to 32,400 |
| [An event that changes nothing logs no key](http-keys.md), and the switch | 44,400 to 47,700 |
| No second router or middleware layer, a short cut for an event's path, and no system call for a key's nonce | 54,300 |
| Smaller futures, tokens verified once, one ledger on the owner, and link-time optimisation | 69,600 to 72,200 |

The profile was flat: no function of the gateway took 2%, and the kernel's sockets took 30%. The gain came from removing layers, each of which
allocated and moved the request. The short cut calls the same handler as the router, and leaves it any path that needs decoding.

**What is left.** A change still costs 25 to 28 µs. Much of the difference is its key, which is logged, put in a table and written to snapshots for
three minutes, although a caller who has its answer never needs it. Forgetting it then would break the documented resend, so it stays.
Replacing hyper with a parser of our own was not tried.

**Watchers.** One creator's 200 watchers of a 60 KiB object at 30 Hz took the node's whole HTTP thread, because each turned the view into JSON
for itself. Other callers' p99 was 240 ms, and 3.3 s with 2,000 watchers. The text is now made once and shared. That alone would leave the
copies into sockets unbounded, so a creator's streams also share a budget of bytes, and skip versions past it. In one run of a debug
build the same loads took a fifth of a core, and others' p99 was 3 and 6 ms. Game servers are trusted, and have no budget.

**The goal of 60,000 changes.** A second look found nothing that would give 1.6 times. Shares of all server CPU for a change, at 76422ca:

| Thread | Its own code | In the kernel |
|---|---|---|
| HTTP | 27% | 27% |
| The core | 24% | 9% |
| The disk's | 1% | 8% |

In a build without link-time optimisation, the HTTP thread's own part was tokio 8%, hyper and its types 6%, allocation and copies 5%, and
the gateway and its client 4%. So a gateway that cost nothing but its system calls would give 1.4 times. A parser of our own for events alone might give 1.2 times, by
those shares, and was not built: it would be a second reading of untrusted bytes, and help only connections that send nothing else.
