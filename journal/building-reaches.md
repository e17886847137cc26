# Building reaches

[The rule of reaches](reaches.md) was modelled first. This page says what the product has of it, where it differs, and what went wrong on the way.

## The problem

With 40 ms between nodes, an object whose handlers waited twice served 2 to 8 events a second, since each held the whole object for all its round trips.
The floor is the CPU: nothing in those handlers needs the one before to have ended.

## What was built

| Part | Where | Clauses |
|---|---|---|
| The walk | `script`: `reach` | 1, 2 |
| Ranks, and turns that wait in rank | `gate/ranks.rs`, `gate/reaches.rs` | 3, 4, 11 |
| Questions, side by side, and the mark `Brief` as the one bound | `gate/surveys.rs`, `gate/leaves.rs` | 5 |
| Passing, of reaches and of holders by readers | `gate/passing.rs`, `gate/holders.rs` | 6 |
| Bars, and a draft's reservation of a target | `gate/line.rs` | 7 |
| Votes | `gate/votes.rs` | 8 |
| Knocks and intents | `gate/intents.rs`, `gate/knocks.rs` | 10 |
| Premises | `gate/reaches.rs`, `gate/ranks.rs` | 12 |

Depth is left out. A callee is *brief* or it is everything, so a letter reaches only its target, every use of another object is a change, and no answer relies on a route.
That also settles clause 10's first part: every deadlock has a brief letter in it, which has done nothing and can be refused.

## Where the product differs from the model

| The model | The product | Why |
|---|---|---|
| One mechanism, with a flag for light handlers | A handler with one letter keeps its stored roles, its walk and its followers, in the same list of ranks | A world that is rolling from 0.3.0 must store those roles, and must keep those handlers fast. Beside reaches, a light handler's whole reach is compared once, at its first turn. |
| Only handlers with one letter have the exceptions | Any handler has them for its last letter and its closing views, once no older reach clashes | So it was in 0.3.0, and a delete or a holder need not wait for that letter |
| What has been used is kept for ended handlers too | Whoever ends is put as early as its uses allow, and that rank is sealed: no one later goes before it | It needs no memory, and keeps real time. Otherwise one client's second write could count as earlier than its first. |
| Every draft asks | A reader guesses for its one call. Any other draft asks only if its object is in use, and otherwise holds. | A quiet object pays no round trip for a queue that it does not have |
| A first turn that keeps only counts does not knock | It knocks | A callee that cannot pass waits for a count too. Twin portals got `conflict` after an effect. |
| A trade's vote waits for older reaches | Only for older letters, and for calls that older handlers may yet make to that party. A refusal that came early is asked for again. | Among 15,000 buyers, two of every 150 are the same, and each such pair would stop all younger trades for a round trip |
| A handler may take a rank after a sleep | It holds | The guard against lost updates is off for a handler that has let go |

## Premises

The model's first judge ordered only the handlers of one object. An existing case has an outsider too: a hall reads its dues, and then asks each member what it has paid. A member calls the hall to raise the dues, hears the answer, and marks itself as paid.
Under the modelled rule that call stood at once, as younger, and the roll then saw a payment whose credit it had missed. Version 0.3.0 kept the call out, since the holder had read the dues.

| Option | Result |
|---|---|
| Keep past uses from everyone, as a sharer does | Right, but any handler that counts before it waits goes one at a time |
| Let the younger handler end, and hold back its answer | A deadlock through that answer has no letter to refuse. Not built. |
| Keep past uses only from those who would *end* first, and leave out numbers that the handler has set (19de8f09) | It broke 0.3.0's guarantee in silence, for an audit that resets the dues as it reads them. A later handler's first letter or send could also carry the news. |
| No one changes a part that the handler has only read. A younger reach may use a part that it has changed, but neither sends nor ends first. | Chosen. Handlers that draw tickets overlap, and end in order. |

The exception for numbers had been made because a premise makes a first turn knock, and a knock then reserved a rank. With intents, that costs one round trip and no throughput.
A one-turn handler that uses the ticket's field waits for all open handlers, as it did in 0.3.0.

What remains is what the manual calls half done. A younger handler's emits, letters and changed state can be seen while an older one that has changed the same field is still open.

## Knocks

| Option | Result |
|---|---|
| A knocker keeps its rank, with its first turn's uses, as first modelled | `served += 1` before two writes went once in a round trip |
| It reserves a rank for what it will keep, and takes a new one as it stands (d24fc409) | Younger handlers waited for a draft that would then stand behind them. That gave a deadlock and a needless `conflict`, each mended by a special case. |
| It bars later drafts while it knocks | Tracers do not follow bars, so a callee behind a bar would wait until the knock was overdue. Not built. |
| It leaves an *intent*, which only later knocks wait for | Chosen. The opening of `gate/intents.rs` has the argument against deadlock. |

A draft keeps its answer while it waits in the line, so a chance clash costs no second knock. The first knock from elsewhere takes such an intent away. After four knocks a draft takes the gate, so it cannot starve.
A first knock goes out beside the survey, and keeps back its client's later events as a question does. Otherwise one client's tickets came in the order of their targets' round trips.

### Handlers that cannot overlap

A purse that lowers its gold, calls another and then reads its gold has a reach, but its runs go one at a time. A queue of those all knocked at once, and their intents kept the other purse's knocks waiting.
They also counted as askers, so a queue that was too long refused no one, and its events timed out. Now a handler that uses one field both before and after its wait holds, once it has met a rival for that field (`queues_with_its_like`).

`workloads/circles` on five nodes, in quick builds on four busy cores, for one run of 8 s each. The figures are answers a second, timeouts and refusals. No run had a `conflict`.

| Objects, rate and round trip | 0.3.0 | Before | After |
|---|---|---|---|
| 60 at 600 a second, 0 ms | 573, 5, 39 | 414, 439, 979 | 580, 0, 19 |
| 600 at 1,000 a second, 40 ms | 850, 17, 1,090 | 777, 846, 828 | 856, 50, 990 |

## What an independent attack found

Each of these gave another result than 0.3.0, and each has a case in `reaches.test.luau`. The seeds had found none of them.

| Symptom | Cause | Cure |
|---|---|---|
| An edition of one was minted twice | A handler with a reach read as one that has let go, so its count of its own items missed an unsaved mint | It reads as a holder does |
| A record showed a balance with an older handler's loan taken out | A sum that was put in a store's live table, or kept through a sleep, stayed a count | Whatever is put in a table is read, and a reach that may sleep has no counts |
| An audit saw half of a move | It let go for views in a loop | Only plain views are closing views, as in 0.3.0 |
| A teller totalled a pot without an accepted bid | A younger handler's send left at once | See [premises](#premises) |
| A callee's burn failed, and a younger trade got the item | The trade's vote had been fetched early | A vote waits for older calls to its party |
| Two guilds that gave to each other got `conflict`, if either had a timer | Each tick sealed all ranks, so no write could pass | An ended turn is put as early as its uses allow |
| After that cure, a handler saw a later timer's change without an earlier one's, and likewise for one client's events | Those had been kept in order only by the seal | The order of timers is a premise. An ended event seals its client's earlier ones. Scripts' letters were exempt at first, which was [bug 10000](bugs/10000-a-call-sees-a-clients-events-out-of-order.md). |
| Events that waited long for rivals timed out half done | Each lost knock was charged to the first letter | Only the last knock is |
| A callee's `_init` could not call back | Its owner said "brief" while the start ran | It says so only once the start has ended |

## What failed first

| Symptom, at 3,000 a second | Cause | Cure |
|---|---|---|
| `two_calls` served 44 a second | A waiter relied on another's answer, which lasts a second. It then asked at the head of its client's events, and so did the next. | A draft keeps the answers that it has used, and a late question keeps no one back |
| `two_calls` refused some events at once | Events that only waited for their client's earlier questions counted as a queue | `Need::Order` |
| `quote_trade` served 33 a second | Votes lapsed behind one slow trade, and each was asked for again only when it was first | All that wait in rank ask again together, as in a lane |
| A slow buyer still stopped others, after its draft no longer took the gate for its letters | It took the gate for its two setbacks | A wait for letters to a buyer is no setback |
| Buyers who all view and write one board timed out | A draft kept the rank of its knock while it waited for a younger handler's letter, and that handler waited for the rank | It gives the rank up before it waits |
| Crowds on two objects that call each other got `conflict` | A knock waited for the ranks that were there when it came, but a reserved reach takes a new rank as its turn stands | A knock goes by the reserved rank |
| Seed 41 got `conflict` for going beyond a reach | A `set` looks again at a store that an earlier turn has counted | The walk adds that read |

## The walk

The one-letter walk accepts only forward jumps, and forgets what tables hold. This one has sets of values, tables and closures that the code ahead makes, and loops. It takes a loop over a known list round by round, so the reach loses each entry that has been passed.
A field is counted only if nothing looks at its sum and no wait parts the sum from its fetch. That is the one mistake that no check at run time would catch. So the test of generated handlers runs each twice, once with a rival that adds to the field at every wait, and requires the same calls and results.

`check` takes the same walk from a handler's first line, and passes over what it cannot follow until the first wait.

## Measurements

All are of quick builds near 46a571a3, with data folders in memory, on eight cores that had no other work. The rest of the host was overloaded.

### One busy object

Four nodes have 40 ms between them, and one object gets 3,000 events a second for 15,000 members. Each row is one run of 4 s, and none had an error. The two writes follow no count here.

| Handler | Served a second | Server cores | Median and p99, in ms |
|---|---|---|---|
| Two writes | 2,992 | 0.93 | 326 and 447 |
| Two calls | 3,002 | 1.03 | 369 and 508 |
| A call, a fresh read and a record | 3,004 | 1.11 | 229 and 373 |
| A quote and a trade | 3,000 | 1.26 | 272 and 461 |
| A trade and a write | 2,998 | 0.91 | 281 and 401 |
| A loop of four writes | 3,006 | 1.30 | 602 and 1,098 |
| Ten calls in `world.all` | **2,884** | 1.82 | 549 and 909 |
| A key check, alone | 3,015 | 0.39 | 87 and 91 |
| The same, with two writes for one event in 200 | 3,012 | 0.57 | 45 and 92 |

**Ten calls in `world.all` miss the goal.** Three more runs of 6 s kept up once, and twice served about 2,400 a second and refused the rest. The object's node is then out of CPU.
An event costs 935,000 instructions on all nodes, of which about two thirds are on that one, and the profile is flat. The largest parts are a first run that is undone for the survey (115,000), the ten receipts' turns (239,000) and two walks (47,000).
The next step is to keep the first run through its survey, if nothing that it has used has changed.

An earlier build served calls two deep at 457 a second, and the rest timed out. Such handlers still hold.

### The other goals

| Case | Goal | Result |
|---|---|---|
| `world.all` of 1,000 calls, with no delay | 25 µs and 1.5 KB for each | 23.5 µs for each further call, from 10 to 30 events a second. With the idle cluster's CPU it is 30 µs. 714 to 788 bytes. |
| A script's write or call | 50,000 instructions | **67,831.** [Cheap waits](cheap-waits.md#where-a-write-or-call-still-goes) says where they go, and the profile is flat. |
| `hot-object` at 5,000 a second and 40 ms, one run of 3 s each | No slower than 0.3.0 | Both serve all. The p99s of `stall`, `count_call`, `price_call_count` and `check_write_record` were 186, 276, 389 and 375 ms, against 182, 279, 360 and 367. Their CPU was 0.86, 1.10, 1.03 and **1.27** times that of 0.3.0. |
| Overloaded `circles`, three alternating runs on four busy cores | The same, and no more `conflict` | No `conflict`. 821, 810 and 817 answers a second, against 861, 821 and 811. **53, 60 and 52 timeouts,** against 15, 17 and 27. |
| The busy object's node is killed under a call and a count, with 400 handlers open | No slower | No error. The longest waits were 799 and 815 ms, against 811 and 795. |
| The same under a loop of four writes at 4,000 a second, with 2,033 and 2,550 open | Each ends once | No wrong answer, but **24 and 7% were refused or timed out,** and waits were still long 5 s later. That rate was not tried without the fault. |
| 3,000 open | The same | A story shows that each ends once. It was not timed on real processes. |

### Why sharers stay

Reaches were meant to replace sharers, followers and the one-letter walk. With sharing switched off, so that those handlers keep a reach, `hot-object` costs more. These are instructions for an event, on all nodes.

| Handler | As a sharer | With a reach |
|---|---|---|
| `price_call_count` | 125,339 | 159,249 |
| `check_write_record` | 134,373 | 164,350 |

A world that is rolling from 0.3.0 has no reaches until its finish, so it needs the sharers too. They can go once format 8 has gone and a reach costs a fifth less.

## Depth, which was not merged

A trial let a call overlap whose callee calls further. Its code was never on main, and no longer exists. Each callee's owner walked that handler, and named the fields that it reads, counts or changes. The call carried all of that as its bound.
It passed the study's twelve shapes and sixteen guards, and 350 seeds. Two faults kept it out.

| Fault | Cause | Next step |
|---|---|---|
| A handler that changes its callee's route, and then calls it, gets `conflict` half-way whenever its object is busy. So does one behind an older handler that will change the route. | Routes are compared only with letters that have ended, and not with reaches, sends or the handler's own letters. The model has those clauses. | Compare them, or let only readers rely on a route, since those can start again |
| At 3,000 a second the queue collapses, with ten handlers run for each answer | Not found. Probably each holder's receipt outdates all drafts' answers, and after three surveys those hold too. | Begin with a story in which a crowd's calls go two deep to one bank |

## What the checks see

Seeds 1 to 200 have about 1,800 reaches, 1,000 intents of which 50 yield, 140 turns that wait in rank, 400 that pass a reach and 170 readers that pass.
Readers had passed only 15 times, until half of the guilds got a reader and a holder for it. That also found [bug 9000](bugs/9000-a-closing-view-passes-an-older-write.md).
With the comparison of a later turn against older ranks taken out, three cases of `reaches.test.luau` fail. That mistake has not been tried on the seeds.
The seeds found neither the deadlock at the board nor the circle between crowds. Older Luau cases did.
