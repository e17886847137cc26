# Checking the promises on real processes

The simulator cannot vouch for sockets, TLS, HTTP, threads, signals or real syncs, and its checkers share an author's
blind spots with its workload. So there is a second set of checkers, written from the public promises before the core
existed, that sees only what clients see. Current figures are in [docs/promises.md](../docs/promises.md).

## Choices

**Make the world keep the evidence.** A general linearizability search is exponential in concurrent and unanswered
writes. So only eight registers go through it, with about seven clients each. Everything else is checked from a trace
that the request leaves: a book lists the requests that it applied, and a booth's apples go one way, so a count says
which sales a view holds. Those checks are sorts and lookups, and coped with a record of 5.7 million requests.

**`porcupine-rs`** does the search: it takes intervals and a model as they are, and splits by object. It drags in
`criterion` as an ordinary dependency, which is why the harness is an example and not a subcommand. Nothing else was tried.

**Cuts by proxy, not by network namespaces.** Namespaces lose packets as a real cut does, but need privileges and a
non-loopback bind. A proxy on each link needs only `node --via`, and can cut one direction. It cannot show TCP's back-off
after a long cut; runs on separate machines do.

**A full disk by `RLIMIT_FSIZE`,** set on the running process. It needs no mount. It gives `EFBIG`, not `ENOSPC`, so the
separate machines filled a real disk as well.

**Each client keeps to one route.** With a random route for each request, about one in ten would go to the paused node's
HTTP port, and within a second all clients would be waiting there: no load during the very fault under test.

**Suspended handlers are ambushed.** A call waits about a millisecond, so random kills would seldom meet one. The harness
pauses the callee, sees by a read that all thirteen handlers have begun and not ended, and then kills their owner.

**Datagrams get a run with no proxies.** A detour carries only TCP. One proxy for each destination could carry both, but
could not tell which node had dialled a TLS connection, and so could not cut one link. `--direct` gives up cuts, and
leaves datagrams under partitions and loss to the separate machines.

**A restore is judged as a shorter run.** The record is cut back to the backup, and answers that came during it count as
unknown. Keyed requests are resent to the restored cluster, and the usual checkers read it at rest. That needed no new
checker, and it reported 5,587 violations on a build whose backups left out keys, sends and suspended handlers.

## What it found

**A deposed owner's emits arrived after the new owner's.** A paused node woke and flushed what it had queued, and a
follower got line 35 of a book after line 85. The client now drops emits from any node but the current owner.

**`drain` reported `overloaded`, and drained the node all the same.** It shared a queue with the operator's flooded objects.

**A node whose wall clock was set back took 4 to 5 s to rejoin,** against 1 s, because its peers took its datagrams for
those of an earlier run.

**One client's events ran out of order** (fixed in `c0ab325`). A client sent A, B and C to one object. A changed nothing,
so it logged nothing; B and C were saved; the owner was deposed before A's answer arrived. The next owner had no record
of A, and ran the resend after C, when it did change something. "Close, then open" could end closed. It showed once in
the first million or so requests, with a single link cut, after 6,000 simulator seeds had passed; an overloaded benchmark
met the same thing through an unlogged `overloaded`. The owner now logs such an outcome when the same session goes on to
change that object, at the cost of one hash-map entry for each request in flight. Logging every outcome would also do,
but most events change nothing, and they would all wait for a commit.

**`refused` has two meanings.** A keyed transfer that could not be agreed keeps `refused` as its one outcome, while a node
that could not pass a request on says `refused` too. The harness resent such a key for 90 s before it learnt that. Both
keep the promises; a new try at such a transfer needs a new key.

**Bystanders feel a takeover.** At 70% of peak their p99 over a 3 s fault more than doubled in 9 of 24 faults. In the one
record that was cut into 200 ms slices, the median barely moved, and the slow probes were sent 200 to 600 ms after the
fault, when the survivors take over and the backlog arrives. [takeover-stall.md](takeover-stall.md) has the cause.

## Planted bugs

Each was put into a scratch build, and met four faults (a kill, a pause, a cut and a partition) in about 15 s of load.

| Bug | Caught by |
|---|---|
| Ages are reported at half their size | `ages`, `never-in-half` |
| The output gate does not wait for the save | 13 of the 20 checkers |
| One key in 500 is forgotten | `saved-once`, `one-outcome`, `one-order`, `only-saved-shown` |
| The lease lasts 5 s too long | Nothing at first. With three `sleeper` faults: `ages`, `never-in-half` |

## Where the harness was wrong

- It missed the long lease. The requests that wait at a paused node were sent as the pause began, so an answer from that
  moment is a right one, and a waking node soon hears that it was replaced. The `sleeper` fault sends reads late in the
  pause, and keeps the news away.
- On separate machines the linearizability checker raised three false alarms. It left out unanswered writes that no fresh
  read had seen. But a replica read had seen them, and its client had used their version in an `if_version`. Replica reads
  now count as proof that a write happened (`bd1575a`), and the same record passes.
- The first run of purchases, 5.4 million through 135 failovers, passed with 40,115 requests of unknown fate. That is
  about twenty for each purse, in which a doubled purchase could hide. That load now learns every fate, so balances are exact.
- A script on the separate machines put an old disk back with `cp`, and did not sync. The next power cut emptied those
  files on two members of the same shards, which looked like power loss destroying a log. The nodes saw the damage and
  stopped serving those shards. The script now syncs.
- Its first restores raised false alarms. An event was resent ahead of the creation of the object that it reads, and the
  answers cut from the record looked like an outage.
- Its first burns expected only `insufficient`. A burn of reserved items gets `conflict`, which no document said.
- It did not find two bugs that the simulator found in the same build: a read within one shard could show unsaved state,
  or miss the reader's own trade. Probably too few of its readers share a shard with their target.
