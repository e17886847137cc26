# The simulator: how it judges, and what it caught

## The problem

A checker needs to know which changes a view holds and when, in true time, a script got it. It must learn both without
reading the core, or it would share the core's mistakes.

**Which changes.** A linearizability search would cover writes and fresh reads, but not ages, trades or handlers, and its
cost grows with concurrency. Instead every change leaves its own trace: a field named after its step, or one bit of an item
that only moves one way between two objects. Each view is then a set of steps, and most rules become comparisons of sets.
No search was built here to compare; the fault harness has one.

**When.** Scripts can only call `world.now()`. Wall clocks are made wrong by whole multiples of 2^22 ms, so that the remainder
is the true time. The price is that small wall-clock errors are not simulated.

**Saved.** Waiting for a power loss to expose an early acknowledgement needs the right nodes to fail in the right moment.
Searching each disk's synced bytes for the write's field name finds it in the first few seeds.

**Overload.** Virtual time has no CPU in it, so no queue ever filled. Real scripts that fill one would cost the simulator
as much as they cost a node. A flood instead slows every core's steps and sends listings, which a node counts as 2 ms each
and which cost almost nothing on a small shard. Only this way was built.

**Backups.** A backup's rows count as fresh reads, so the existing checkers judge them. What a backup keeps of handlers,
sends and keys is opaque from outside, so a run restores one and puts the new world through the same checkers.

## What seeds draw

One storm in eleven has a blackout that leaves a shard with two old disks. Another of its members is then 45 s late, or gone for good and declared lost by a simulated operator.
Seeds also draw joins, drains, floods, rollbacks, forbidden requests and tiny queues. Half of the seeds keep hardly any code in memory. Some add goods, standing offers, handovers, listeners and suspensions of creators.
About one in twenty ends with 1,440 watches or listens of different objects, and checks how much each node asks while their source is late.

About one seed in seven has *crowds* that gather in one place after another, on nodes whose cores, shards and waits are scaled down. So the director splits, lends and moves shards during the storm, and two splits in three get a fault of their own.
One stormy seed in five also has a *bazaar*: many plain purchases, under skewed load, at up to 32 stalls with their own scripts and states of up to 48 KiB.
A quarter of the storms have [things](../docs/things.md). Each chair is placed in two regions, worn and traded at once, and `things` requires one holder for it at the end and in each backup.

The summary counts how often the seeds took each of the owner's fast paths. The test of seeds 1 to 200 requires 20 of each.

In most seeds with backups, an archiver copies the history and also reads each cut as an increment. The chain must equal the whole backup of that cut.

## What a seed costs

The aim was 0.1 s of CPU. When the profile was taken it was flat: copying memory was the largest item, at 6%.

Two early commits thinned the work. `851f440` kept bounds under 150 ms to one seed in six, to save time. `95eced4` capped
steps and views, to keep answers under 64 KiB. Neither was needed. Without the caps one seed in 50,000 passed that limit,
and noting each mark in one character, in place of five, ended that.

Each row is one run of the same 3,000 seeds on an 8-core virtual machine. The second ran on another machine of that kind.

| Build | CPU for a seed | Requests | Views |
|---|---|---|---|
| Thinned (`aaca152`) | 0.068 s | 613,000 | 1,048,000 |
| That with the thinning undone | 0.076 s | 648,000 | 1,143,000 |
| With dense runs, floods, roles, heat, backups and restores (`50be0d8`) | 0.112 s | 777,000 | 1,212,000 |

The wider seeds were meant to cost no more, and cost 65% more. The counts leave out floods, heat and restored worlds.

The checkers were later widened: see [what the simulator could not see](simulator-blind-spots.md).

## Real bugs

| Bug | Checker | How often | Fixed in |
|---|---|---|---|
| A script read its neighbours in the shard from unsaved state, so a later read elsewhere could be older | `age` | about 1 seed in 7 | `c287d59` |
| Such a read missed the reader's own finished trade | `readers` | 2 in 200 | `c287d59` |
| Letters' outcomes were never freed if the last report was lost | `progress` | about 1 in 3 | `f1f0472` |
| Two members of a cell relayed for each other for ever, when they disagreed on the owner | `progress` | 4 in 2,000 | `3f394ab` |
| Outcomes of letters from before a split were never freed | `progress` | about 1 in 12 | `ef38abe` |
| A node that joined and never started blocked its shards' moves for good | `progress` | 1 in 1,000 | `b10983a` |
| A node that was down while the directory moved to new nodes never found it | `progress` | seed 387 | `46cd667` |
| A client that knew of a split before the owner did got `expired` | `errors` | seed 2,060 | `8c8d428` |
| A drained node left the map during a joint membership. With one empty disk besides, the shard was lost for good | `progress` | 1 in 8,000 | `8c08523` |
| An event's outcome went unlogged if a later request was logged while it was still queued, so it ran again out of order | `order` | 2 in 8,000 | `4a5b77f` |
| A read passed the same client's event that was waiting for `_init` | `order` | 1 in 8,000 | `4a5b77f` |
| A node whose fellow members were all drained while it was down kept its old copies for ever | `progress` | 1 in 8,000 | `ba54d16` |
| A count raised `stale` on a healthy cluster while its reader kept trading that item | `isolation` | 1 in 4,000 | `dff6fe5` |

Seed numbers are those of the build before each fix. The node that never started was an accident: the simulated operator
gave up on a join that had in fact applied.

The wider seeds found these. Each has a story.

| Bug | Checker | How often | Fixed in |
|---|---|---|---|
| After a takeover, a read's view and age were fixed before the handler's replay, so the script got an older view than it was told | `age` | 1 in 5,000 dense runs with backups; that one had a flood | `9ada5c5` |
| A refusal for load was lost, the client's next read missed the request, and the next owner applied its resend | `order` | 1 in 30,000 | `04e3cbf` |
| A restored handler that set a watch made its owner panic | a panic | 1 in 1,000 | `7df4a62` |
| After an outage of 11 minutes a shard's clock fell back, and a new request got `expired` | `progress` | 1 in 50,000 | `a2cc3a2` |
| After such an outage the clock leapt forward from one owner to the next, with the same result | a backup failed | 1 in 20,000 runs with backups | `50be0d8` |

The trace of the second does not show the lost refusal itself; its story makes the same history from an event that changed
nothing. It lay within a limit that the documents stated, and `order` could have been given one more exemption.
Instead a read now logs the outcomes that it passes, as a change does, and the checker lost the exemption that it had.

The last two are one problem. Members that stayed up counted an outage into the shard's clock, and those that had restarted
could not. The first fix lowered a resend's stamp, and missed the other direction. Now a takeover adds two minutes at most,
so timers are late by the rest of a longer outage. The first fix stays, for an owner whose backups' disks are stuck.
`errors` allows `expired` throughout a long storm, which is why only the last writes and the backups noticed.

Packing the work more densely did the most for rare bugs. Reads that chased their neighbours' writes (`001397b`) failed 2
seeds in 200,000, and about 1 in 400 dense runs with one failed node.

## A sweep of 105,000 seeds

The first three runs were stopped to take up a newer build, so their counts are the last that they printed.

| Build | First seed | Seeds done | Failures |
|---|---|---|---|
| About `dff6fe5` | 300,000 | 5,000 | Seed 301,650 |
| `5cdac60`, with the stricter `order` of `e0d2eb8` | 100,000 | 15,000 | Seed 111,446 |
| That, with the fix in `d4d532a` | 200,000 | 5,000 | None |
| `d4d532a` | 120,000 | 80,000 | None, in 16.4 million requests and 28.4 million views (digest `bb53ec4ad073eda0`) |

- **Seed 301,650, `progress`: fixed in `d4d532a`.** A drain changed the order of a cell's relays, and one node kept its old
  relay, which then chose it. The two fed each other for ever and heard no change of the object. The seed takes another
  course on later builds, so a story holds the fix. It fails without it.
- **Seed 111,446, `progress`: fixed in `41498e9`.** A founder with an emptied disk waited for ever for a founding group
  whose other founders had all been drained. The seed passes on `d4d532a`.

A clean 80,000 did not mean that the build was clean. Seed 6,110,037, from another range, fails `once` on `d4d532a`:
a script's guarded write applies twice. `8bdbded` fixes it; see [the last check](runs/final-check.md).

## A sweep of the wider seeds

Seeds 29,000,000 to 29,099,999 ran on `4810571`, with 25.4 million requests, 40.9 million views, 64,015 backups and 679,490
refusals for load (digest `5d1969322fac9fe4`). **One failed**, and lost or repeated nothing.

In seed 29,022,768 a write to a failed node's object took 1,033 ms, where `isolation` allows 1 s. The shard answered again
after 513 ms. The write then stood behind three of its own client's burns, which ended about 190 ms apart, at a round trip
of 40 ms. The checker excused that wait for other nodes' objects, and not for the failed node's. The core is as it was, and the
seed passes only because the checker now excuses it when the object did answer something else within the second (`e0ff716`,
`deb5110`). That is a loosening, and a second reader found a hole in its first form, which the second commit closed.

## What it missed, and wrong guesses

- **It passed 6,000 seeds with a real order bug in the core**, which the fault harness and the benchmark found: an event that
  changed nothing ran again after the client's later ones (`c0ab325`). `order` looked only at requests that always change
  something. It now also looks at those that may not, and finds that bug in about one seed in 200.
- That wider check then asked for more than the rules give, twice. A handler that is suspended with no effect yet may start
  again after later events. An unanswered event that changed nothing may run again after a later read. Ruling either out
  seemed to mean logging every request that changes nothing, so both were exempted from `order`.
- The second exemption was too wide at first: it skipped a read after any claim. `e0d2eb8` narrowed it, and `04e3cbf`
  removed it: only the requests that a read passes need logging. The first remains, and `docs/promises.md` states it.
- **`isolation` was loosened twice**, in `d3fbba3` and `cdded9e`. Once a client's requests kept their place behind its own
  waiting burn, they could wait for a failed node through it. And in dense runs a trade can time out because rivals keep
  taking its items, with or without a failed node.
- The new parts of the runner raised false alarms of their own. Five backup takers that never paused starved each other. A
  node that was hot for one report was sometimes not moved. A backup's row takes a later version when a hold is settled
  into it, and a live read then seemed to go back.
- `access` first forbade every script to see another object's private fields. The rule hides them from other creators only.
- `errors` first refused `conflict` for a burn of reserved coins. The interface leaves that open, and it is now allowed.
- The first failures of `watches` and `follows` were the runner's: a shard went back to its preferred owner during the last
  checks, and emits may be missed then. The runner now waits for ownership to settle.
- **Removing the lease went unnoticed for 250 seeds.** An owner steps down 400 ms after its last quorum and its successor starts at about 300,
  so random requests almost never hit the gap. Duels aim at it. Three more planted bugs escaped until `_init` slept, sent handlers
  could sleep before their first effect, and some seeds used bounds that outlast a failover.

## Planted bugs

Each was switched on alone in a build of `46cd667` (`8c8d428` where starred), and seeds were run from 1. The unchanged build passed
at least the first 2,000. None of them was committed.

| Planted bug | First failing seed | Caught by |
|---|---|---|
| Answers leave without the lease | 305 | `age` |
| Watermarks leave without the lease | 208 | `age` |
| The gate does not wait for the log | 1 | `progress` |
| Emits skip the gate | 25 | `age` |
| Followers acknowledge before they sync | 3 | `saved` |
| The owner applies before it syncs | 3 | a panic in raft-rs |
| A new log segment's folder is not synced | 1 | `saved` |
| A rebooted follower's progress is not reset | 11 | `progress` |
| A commit does not name its hold | 127 | `refusals`, `transfers` and three more |
| Held items do not freeze a replica's age | 1 | `readers` |
| A trade does not raise the reader's replica | 1 | `readers` |
| A write or call does not raise it | 1 | `readers` |
| A fresh read takes a view up to 5 ms old | 46 | `age` |
| A replica takes an older view | 27 | `age` |
| A gap in a stream is ignored | 25 | `age` |
| Ages ignore clock drift | 2 | `age` |
| A new owner's scripts use replicas from before its reign | 81 | `readers` |
| Neighbours read unsaved state | 9 | `age` |
| Relays are ordered by the believed owner | 921 | `progress` |
| A delete ignores holds | 8 | a panic in the ledger |
| An offer can be used twice | 2 | `offers` |
| Locks are not restored at a takeover | 18 | `locks` |
| Watches are not restored | 1 | `watches` |
| A sent handler is not logged before its first effect | 28 | `sends` |
| A handler restarts after it has had an effect | 3 | `once`, `handlers` |
| Events do not wait for `_init` | 6 | `init` |
| Every missed tick fires | 442 | `timers` |
| Keys do not keep errors | 3 | `once`, `handlers` |
| A split drops keys | 6 | `keys`, `handlers` |
| Letters are taken past a gap | 6 | `sends` |
| Clients' batches are taken past a gap | 9 | `errors` |
| An overtaken outcome is not logged | 12 | `order` |
| Elections start 900 ms later | 21 | `isolation` |
| "Aborted" is said without the gate * | 942 | `transfers` |
| A report of what was heard skips the gate * | 187 | `errors`, and history 13 |
| Members vote while they are promised to an owner * | 400 | `age` |
| A batch is taken in another reign * | none in 1,200 | history 1 |
| A member votes twice in one term * | none in 1,200 | two histories in `crates/log/tests/log/guards.rs` |

For a long time nothing caught the last, and we guessed that a restarted member's hearing out of two others made the guard
redundant. That was wrong. A winner whose disk has gone back may hear out a learner and the old owner, who both missed the
election, and then only its voter's refusal stops it from winning the term again. The guard's other half matters when two
voters' disks go back in turn. Each history fails with its own half removed.

The second history first failed with the guard in place: a voter with an old disk took a deposed owner, which had not yet
noticed, for one to catch up from. That needs two damaged disks, which is outside the assumptions, so the history now waits
for that owner to step down.

These were planted in `50be0d8`, to try the wider seeds. The unchanged build passed the first 3,000.

| Planted bug | First failing seed | Caught by |
|---|---|---|
| A write that is refused for load applies | 5 | `refusals`, `once`, `turns` |
| A send is refused for load, and not kept at its sender | 22 | `sends` |
| A read does not log the outcomes that it passes | 861 | `order` |
| A client takes answers from an earlier reign | 3,080 | `refusals`, `handlers` |
| The number of the last shed request is not logged | 6,774 | `order` |
| A freeze holds nothing back | 59 | `backups` and four more |
| A capture is given after its freeze has lapsed | 122 | `backups`, `transfers`, `age` |
| A backup omits timers and watches | 7 | `backups`, `timers` |
| A backup omits keys | 7 | `once` and five more |
| A backup omits suspended handlers | 33 | `once`, `locks`, `handlers` |
| A backup keeps sends that have arrived | 84 | `once`, `handlers` |
| A script may write another creator's object | 4 | `access` |
| A creator may take items without an offer | 23 | `access` |
| Scripts see other creators' private fields | 4 | `access` |
| Hot shards never move | 209 | `progress` |
| A client shows a deposed owner's late emits | **none in 20,000** | only a test of the client |
