# Where the core's time goes

**Problem.** The baseline cost 18 µs for each further event of the standard mix, 40 µs for a purchase and 3.8 µs for a
key check, on top of a fixed 1 to 3 cores for 16 nodes. The goals are 10, 11 and 1.3 µs in all.

**How we looked.** Times on the development machine were of little use: it was shared, and the same build gave 27,000 to
43,000 events a second for each core. So we used profiles for shares, and counted instructions with
`crates/sim/examples/cost.rs` under callgrind. That runs five real cores on virtual time, so its totals include the client
and the simulator. The effect of all the steps together on real processes is in `docs/performance.md`; no step was timed
alone on a quiet machine.

**First guess: cache misses.** Table lookups were 18% of the profile. A pointer chase on that hardware took 6 ns within
1 MB, 55 ns within 4 MB, 166 ns within 16 MB and 257 ns within 256 MB. A node's hot objects, five copies of them, fit no
cache that is fast. So batches, log entries and feeds now touch all their objects in one tight loop first, where the misses
overlap (`Table::warm`). The two main lookups fell from 11.6% of the profile to about 5%, and the warming loops took 3 to 7%.
That is a smaller gain than we expected. One reason is that on 16 nodes a batch holds only about five requests.

**What it mostly was: instructions.** We had estimated a few thousand for an event, and counted far more.

| Instructions for one purchase | Count | Build |
|---|---|---|
| Before | 164,000 | no LTO, which inflates it |
| Counts changed in place, and no call to copy one byte | 119,000 | thin LTO |
| Names with their own type, and Luau's assertions off | 100,000 | LTO within each crate |

The builds differ, so the table overstates the first step. Within it:

- Rebuilding inventories took 27,000. A purchase changes two counts on each of two objects, in five ledgers. Changing
  the count where it stands takes 7,700.
- Decoding and hashing names took about 10,000 with a general small-string crate, most of it checking UTF-8.
  With fixed, zero-padded names decoding takes 2,500, and hashing no longer shows.
- Nearly every logged outcome also logged its session's `heard`. It is now logged with every 32nd.
- A door moved its entry in the ordered set of timers at every touch. The alarm now stays, and moves when it rings.

**Tried and dropped.** Keeping the allocator from returning memory for 30 s gave 5% in two pairs of runs (30,100 and 30,200
against 31,900 and 31,700 for each core), for 20% more resident memory. A node's share has to fit in 300 MB.

**A collapse under overload.** On a starved machine, 150,000 offered events gave 1,800 answers a second, with a replica hit
rate of 0.4%. Steps were budgeted in counted work, and ran many times longer than the count assumed. Long steps delay
watermarks, so replicas went stale, every read became a fetch, and steps grew longer still. Steps and queues' turns now also
end by the real clock, and a refusal allocates nothing. We inferred this cause from the frame and hit rates, and did not
see the collapse again.

**The result was small.** With the engine's instructions halved as well, real processes gained 1.22 times on the standard mix,
1.29 on key checks and 1.08 on purchases. So instruction counts were a poor guide too. The fixed cost of 16 nodes' packets and
syncs is a third or more of the total at these rates, and we did not reduce it. A hot stall gained nothing: its owner's profile is
flat, and looks like cache misses over some 7,000 suspended handlers.

A later comparison of `4810571` with the baseline, in longer runs on another machine, showed no gain in CPU at all outside the
concert: 0.97 to 1.04 times. The baseline's waits were then several times longer, and longer waits make larger batches. The fixes for
overload and takeovers in between cost up to 6%.

**What is left.** Of a purchase's 100,000 instructions, 35,000 apply its six effects to four saved ledgers, and 28,000 are
the script. The largest step that we did not build is to let backups keep only bytes. They would store the owner's snapshots
and entries undecoded, and replay them at a takeover. That would save about a quarter of a purchase and most of a backup's
memory, at the cost of a failover that grows with the log since the last snapshot.
