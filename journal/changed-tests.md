# Tests and checkers that changed with the fixes

A fix may not weaken the test that it has to pass. So independent reviews, which wrote none of the fixes, have read every change to a test or checker since release 62b93f0.
They judged by reading, except where [a fault was planted](#planted-faults).
Each verdict speaks of the bugs as they were then. Many have since been fixed, and [their list](bugs/README.md) says which.

## From 813381b5 on

The reader wrote none of these changes, and went through every removed or altered line. They were judged by reading, and no fault was planted. None hides a loss or a wrong answer.
Tests that only lost a mark or gained cases are left out.

### Eased, or promised more weakly

| Change | What it lets through | Verdict |
|---|---|---|
| `line` lets a lock's holder pass while a callee waits for a lock and a rival knocks (seed 103005714) | Such an overtaker, even if the callee waits for another lock | A new allowance. It is needed, since that holder parts a circle, but was too wide. It now compares the locks' names |
| `errors` frees a request's place in a full session 4% of its timeout late (seed 91006885) | That much more of a wait for room, also behind a request that got `expired` | A new allowance. It is needed, since an owner allows for drift, and a story bounds it at 2.5%. It was too wide, and now covers only `timeout` |
| `phase` counts a freeze within a takeover as its owner's (seed 103001635) | A tick that is late by that freeze | A wider allowance, and stands. The promises assume that no pause is hidden, and an early tick still fails |
| A story of that freeze took the place of the marked seed | It asserts the late tick as right, though the known issues list it | Less strict, and mended: that assertion is marked as bug 34's. The story no longer requires exactly one tick |
| Bug 2400's marked story has a rival with a short timeout, and waits 3 s for room | A half-way end at 1000 ms beside a plain rival, which is the case that it had marked | A changed workload, and mended: the old case runs beside the new ones |
| The story before it expects a half-way end at 100 ms, where it had 1000 | Nothing new. It still asserts the rest of bug 2400 as right | Stands. The longer timeout no longer ends so |
| A start's callee that has no effect, and whose own callee draws, has a mark again | A paid caller that ends half-way | Stands. [Its fix](bugs/5403-starts-did-not-wait.md) made a worse bug and was undone. The case is listed |
| script-api.md gives a start's call, and one with a short timeout, its time anew in a wait for room | A longer wait in place of an error | A weaker promise: `pcall` alone no longer gives a start its error. That is listed and marked as [bug 5403](bugs/5403-starts-did-not-wait.md) |
| http-api.md tries a load's later rounds afresh until an upgrade is finished | Objects from a refused load's late copy, as in 0.2.0 | A weaker promise, and the cost of [bug 5500](bugs/5500-a-resumed-load-gets-a-false-exists.md)'s fix. It is listed, but has no marked case of its own |
| The changelog no longer says that a change that applied is never called `denied` | That answer, after a balancer's copy | A warning, and no fix. [The bug](bugs/5501-a-balancers-copy-meets-a-refused-token.md) is marked and listed |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `phase` begins its free spell anew after a timer's failure (seed 120000552) | The checker was wrong. The manual has that wait, the ticks are judged as before, and the spell must still come in time |
| `open_seeds.rs` is gone | Other changes had shifted its seeds. Each of the four has a story, and the early timer's is of a fix |
| The story of a lock behind a wait for room | Stricter. It waits 99 s where it had 36, in four shapes, and no sale may end half-way |
| The stories of bugs 2103, 4303 and 4503 | Stricter. Each keeps its old case, and has more or asks for an exact answer |
| The marks of bugs 1701 and 2103 have moved | As strict. The old cases pass with no mark, and the new ones show what is left |
| `accounts.luau` keeps one more equal emit, after a sleep | Stricter. It needs a key of its own |
| `messages.rs` wants a blank line after the cursor, and `calls.rs` a comma after `reply: None` | As strict, under a changed format |
| The log's `run_both` no longer cuts a longer stall short | As strict. The old tests draw the same episodes, and the new one has its own seeds |
| The tests' `Cluster` holds its ports, and kills only its own processes | As strict. `up --port 0` on an old folder has a test of its own |
| The known issues lose bugs 4303, 4403, 4503 and 4707, and narrow 1701, 2103, 3703 and 4400 | Each has a story that passes |

The new tests on real processes were also read for ways to fail on a busy machine, and none was found. The six in `http` and `upgrade` passed six times out of six, side by side on two cores.

## From db3fe5cb on

The reader wrote none of these changes, and went through every removed or altered line. They were judged by reading, and no fault was planted. None hides a loss.
Tests that only lost a mark or gained cases are left out.

### New allowances and weaker promises

| Change | What it lets through | Verdict |
|---|---|---|
| `line` lets later handlers pass a call that waits behind an overdue write (seed 101005958) | Any overtaker, from 250 ms after that write until its answer | A new allowance, and stands. 0.2.0 does this too, but its manual does not say so. Isolation forces it, since a slow target looks like a failed one |
| `errors` counts a call's wait for its object's open writes (seed 96004068) | Up to 2 s for each such write | A new allowance, and stands. 0.2.0's promises list that wait. It and the last were too wide, and now cover only writes that are ahead, until the call's next run |
| `outages.rs` dropped its run on a cluster that has just started, which takes over 200 ms at some moments | Any wait behind a question there | A new allowance, and taken back. A settled run with 180 ms is beside it |
| limits.md lifts the limit on undelivered letters for a handler that others wait for | A longer queue, on a way that stands still | A weaker promise, and stands. It parts circles. At first it let one creator shut others out, so it now ends at that creator's share |
| limits.md ended a handler that has kept memory from others for ten minutes | A paid caller that ends half-way | A weaker promise, and taken back. The behaviour is now a marked rest of [bug 3703](bugs/3703-calls-wait-for-room-in-a-circle.md) |
| That marked story took the place of three deep crowds in `room.rs` | An end before the ten minutes, and a hang of unpaid callers | Less strict, and tightened. Both are checked again |
| script-api.md no longer says that a short `timeout_ms` gets the error for lack of room | A wait for room, however short the timeout | A weaker promise, and stands. The old sentence was untrue, and in no release. A story has the new one |
| architecture.md lets a script's home be down only while enough members have stayed in touch | A first use that is refused, where 0.2.0 served it | A weaker promise, and stands as the cost of bug 4003's fix. A marked test shows it |
| http-api.md says that a late copy of a load with no `round` tries refused lines afresh | Objects from a load that was refused | A warning, and no fix. [That rest](bugs/4502-a-refused-load-applies-late.md) is marked and listed |
| security.md needs one more node beside a restarted one and one that was out of touch | A bare majority that takes no token | Stands. It could take [a revoked one](bugs/2007-woken-process-vouches-for-its-list.md) |

### As strict, or stricter

| Change | Verdict |
|---|---|
| `line` leaves out an event that is kept for new code (seed 96003487) | The checker was wrong. 0.2.0's manual has that wait, and the witness names the very run |
| The checkers of waits go by a dropped handler's witnessed end | Stricter. The 4 s remain only for one that was lost with its owner |
| `two_disks.rs` wants the count of a twin run, not one within 2 of all that was acknowledged | A wrong test, replaced by one as strict. Nothing bounds a commit index's lag. The count is now exact, and the twin run shows that nothing is lost |
| Bug 2007's story kills a switch, where it cut the power | A wrong test, replaced by one as strict. It had reset the clock under a process that survives. Its assertions are the same |
| The split in `twins.rs` has a doubted map | Stricter. The old cases had gone, and are back |
| `aimed.rs` lost its excuse for late word of a twin, and got it back when seed 73 failed | As strict as before. The excuse still hides a stall, which now has a marked test |
| The simulator's taker and `read_pages` ask for serials | As strict, under a changed rule. A story now restores pages without them |
| `commands.rs` names a token by its id when all answers are lost | As strict. A whole token is now checked first, and must then stay live |
| A token that ends itself, in `commands.rs` | New. It started over after any `timeout`, which is the bug's own sign. It now does so only after 5 s, and the bug gives up after 3 |
| Bug 3506's test excuses another avatar's event after 250 ms | Stricter. 0.2.0's promises say so, and the old case has no excuse |
| `accounts.rs`, `gaps.rs`, `failed-sends.test.luau`, the log's notes of twins | Stricter. Each keeps its old case |
| promises.md names `world.destroy` and `conflict` beside an undecided trade | As strict. 0.2.0 did that, and its manual said so of a burn and a destroy |
| limits.md on a letter behind one that lacks room, and on stored sleepers; script-api.md on a sender that goes | Stricter. Each lost an excuse |

## From 1d7699ed on, by a later reader

The reader wrote none of these changes. Those with figures were run, and the rest judged by reading. No fault was planted. Tests that only lost a mark or gained cases are left out.

### Less strict, and tightened

| Change | What it let through | Now |
|---|---|---|
| `twins.luau` gave each retried send a target of its own, after a seed failed | A restore that loses or repeats letters behind such a send | A second story has the old step. It leaves out only sends with a reply, whose refusal there depends on timing |
| `tokens.rs` waits for a rotation's answer in place of a revocation's | A revocation that is never answered beside stuck disks | It must be answered once no shard has three of them |
| The unit test of `saving.rs` was deleted | Counts of savers and readers that do not overlap | Restored |
| `guard.rs` rewrote two stored sleepers | A deploy that accepts their old shapes | Those must be refused, and their outcomes are exact |
| `disks.rs` times the rest between snapshots by proposals | A short rest in a burst. One takes 45 ms, where the old test wanted 50. That test was wrong, since a rest is a number of bytes, but its slack for bursts was kept | 80 ms in place of 50. The shortest is 100 |
| `isolation` counted a handler with no end as a rival while it might hold (seed 91002302) | A needless wait for about 4 s after a dropped handler's last step began | The witness records each end, and every checker of waits goes by that. 1,500 new seeds pass |
| `outages.rs` allowed 200 ms, after 180 had failed | 20 ms more behind a question | [A node that has just started](bugs/380-question-delays-its-client.md) is granted those, and sometimes more. That run keeps 200. A second, on a cluster that has settled, has 180 |

### Less strict, and still so

| Change | What it lets through | Verdict |
|---|---|---|
| `shares.rs` again allows 14 ms beside a heartbeat of scripts' copies, but now needs two busy followers | Of 120 pings, 29 may take 14 ms, where 25 could. One takes 12 ms and fails the old test | A new allowance, twice taken back before. The step is the followers', so a second run now holds those heartbeats back and allows nothing for them. Sending them only in a step that their owner takes anyway was tried, and one ping still took 12 ms |
| `guard.rs` and `stored_scripts.rs` no longer stop a stored sleeper's timer | A timer, spawn or kept emit with an old value that the handler leaves alone, even before its first effect | Stands. 0.2.0 ran these, and the guard stopped right programs |
| The token story of twelve nodes needs an eighth | A bare majority that takes no token after a blackout | Stands. Seven could take a revoked one |
| A restored transfer's `to_version` has bounds, and no exact value | A version that is in no row of the list of transfers | Stands. It now also covers a receiver that had not applied it |
| Bug 1217's test asks for a refusal at deploy | A stored sleeper that misses an edit | The old case is marked as bug 2212 |
| `names.rs` and `accepted.luau` each lost a case, with a fix that was taken back | A stored sleeper that oversells by a kept table; a refusal of an update under a made key | As before those fixes. The oversell now has a marked test of its own |
| Bug 132's stories strike one handler | A third creator that loses that handler, and paid handlers that end at a third strike | The old stories asked for more. The paid handlers now have a marked story |
| `room.rs` expects a half-way end only of a write with a short timeout | Nothing new, but it asserts what is left of bug 2400 as right | That rest has since been marked |
| The clients' tests expect `timeout` for a change that nodes have only turned away | Doubt about a change that never applied | Stands. A balancer's copy may still apply it |

### As strict, or stricter

| Change | Verdict |
|---|---|
| The auction must not sell after a bid | Stricter. Its answer and state are exact |
| Bug 1002's story, and the log's other twins | Stricter. None may elect an owner, and the woken process is no longer killed. Bug 2006's case is one of sixteen |
| The simulator's joiner starts once it is in the map | As strict. A real one does so too, though it must first get that map from a seed |
| `carries-on` passes over a `push`'s earlier retries | Stands. An error still fails. It cannot tell later retries of that same change from earlier ones |
| Bug 1114's test | Stricter. The old case is one of eight, with exact states |
| `aimed.rs`, `random_sleepers.rs`, `line`, `bans`, `upgrades-come` | Stricter. Each lost an excuse, and kept its seeds |
| `serial` bears 1,000,000 dead ends, where seed 91010067 gave up at 40,000 | As strict. A limit rose, but the model checks each order, and giving up still fails |
| The rule's model lets a handler go at a letter before a sleep | As strict, under a changed rule. Nothing up to the sleep may use the object, and `Rule::Alone` is the same |
| `outages.rs` expects `refused`, and its shards share no member | As strict. The bounds are the same, and it also pauses all four |
| Bug 2005's marked story cuts off two nodes, not three | As strict. With three of a shard the revocation is not answered, which `revocations.rs` asserts |
| Two programs moved to `refused.luau`; a passed event of a frame is `refused`; `diagnosis.rs` wants a failure with each warning | As strict, under changed rules |

## Since 1d7699ed

Each verdict is by a reader who wrote neither the change nor its code.

| Change | Verdict |
|---|---|
| `carries-on` excused every kept outcome of an earlier change | Rejected. It now excuses only the retries of a `push` |
| `phase` probes the timer's own object, and allows nothing for the members' delay | Stands. Its probes could hide a lost wake-up |
| The serial market takes a masked message for `exists` | Stands, though it does so for every caller |
| `old_disks.rs` has its first deadline again | Stricter |
| `random_sleepers.rs` skips stored bounded loops, and limits.md has a matching exception | Less strict, and taken back. Such a loop could pay two gems from a stock of one |
| The log's `aimed.rs` restarts processes that exited as superseded | Slightly less strict, and taken back |
| `relief.rs`, whose wait shrinks from 30 ms on (c3cb8c68) | Stands, and now has a test. The 10 s were for delays at most 33 ms over the usual, which lasted 5 s. Those still wait 8 s |
| `random_sleepers.rs` mostly repeats the same test after its sleep | In doubt: fewer of its cases are risky |

## From 5fe159e7 to 1d7699ed

The reader wrote none of these changes, and went through every removed or altered line. None was seen to hide a loss. These were less strict than before:

| Change | What it let through | What the reader asked for |
|---|---|---|
| The engine's tests ran only the new rules for tables | A fault in the rules of every stored script | Both rules |
| `guard.rs`, `state.rs` and `determinism.rs` kept edits of a fix that was undone | An unused listing that is no read; a refused assignment that changes a table; fewer replays | The old cases and floor |
| `accepted.luau` rewrote two programs | Their old shapes, as stored scripts | Those shapes, beside a rival |
| `room.rs` posted again once all was calm | An old write that lands on a later one | A look before that post, and the old case of 500 ms |
| `whole_restores` left out every overloaded watch | A restore that loses or invents such an entry | Only new entries, and only in a world with no room |
| `gate` no longer looked at the callee's log | A call that ran twice or never; a timeout that never ends one | Both again |
| The serial market excused `exists` beside any `decline` | That code from any cause | Its message, and a visit that raises it |
| Python's `LostAnswers` made one attempt | A method whose own resend applies twice | Two |
| The log's simulator restarted any superseded process | A node that exits for no reason | That it has had a twin |

These were right, each under a rule that changed on purpose: the auction, a row's size, the stories of bug 1006 and of formats 6 and 7, `timer-order`, `starts-recover`, Python's `expired`, and the fault checker's melts.

## Since ffeeafc5

The reader wrote none of these changes, and went through every removed or altered line of the tests and checkers. No existing workload changed. New constructors and removed marks are left out.
The reader's own mends for [seeds](runs/open-seeds.md#since) 4608121, 4442195, 4601281 and 51000835 had [a second reader](#the-last-mends).

### Rejected or tightened

| Change | What it let through | Now |
|---|---|---|
| `isolation` let a write wait until its client's event last began | A needless wait behind a sleeper that starts again, in seed 43000660 | The product is fixed. A later start counts only after a witnessed question |
| `line` let an event wait behind any of its client's events with a write or call | Starving behind one that had asked nothing | The question must be witnessed. As [a client's order](../docs/promises.md#a-clients-order) says, an avatar's event may then also wait behind one for none |
| A witnessed knock lasted until its handler's next call | 2 s of idleness, if the next run made none | It also ends when a turn counts |
| A rival that waits for a receipt excused 250 ms | That time, however soon the receipt came | It ends with the letter's answer |
| `old_disks.rs` ended all weather 22 s after the storm | A fault was cut short to pass seed 45001687 | Restored |
| `serial` counted a store's page as a read | Nothing, as it already did. Its seed still failed | A view of oneself reads no store |
| `shares.rs` gave a ping 14 ms beside a heartbeat of scripts' copies | 4 ms more for such a ping | Restored, and it passes |

### Standing

| Change | Why |
|---|---|
| A call waits for its callee's obstacles, an event for the holders at a slow write's target, and a turn or a guarded write for a receipt | Each is a row of [what needs a failed server](../docs/promises.md#what-needs-a-failed-server) |
| `line` allows a tick. An avatar's line is measured whole | Runs are timed to the millisecond. A refusal must still be explained by those ahead |
| `serial` gives a transfer a step and a half | Less strict. A step allows for three commits, and a transfer has four |
| `serial`'s search restarts, prunes, and leaves out unseen writes in doubt | The model still checks every order that it accepts, and giving up still fails the seed |
| In `serial`, a refused assignment is no read, and counts land late only behind a leaf | Both follow [Turns](../docs/script-api.md#turns). The second is stricter |
| The rule's model lets handlers follow each other | [Where overlap shows](../docs/promises.md#where-overlap-shows) has that row, and its clauses have planted mistakes |
| The model no longer holds a callee's trade to `Rule::Alone` | Less strict. Others' trades move items at any wait, and the written rule still applies |
| `very-large-footprints` reads 2,000 short names | Footprints widen by count now. With the old 80 a rival passes and counts as earlier, which is right |
| `beat.rs` wants half the beats of a full machine, and its first probe after 300 to 420 ms | The period was doubled on purpose, so a client there notices a failed owner about 150 ms later |
| `budget.rs`, `hold_sums`, an offer's welcome, `plain.rs`, `modules.rs`, the beacons' last millisecond, two texts of calls | Each asserts as exactly what was changed on purpose |
| `slow_lines.rs` asserts the two failures of bug 17 | The loads and outcomes are the same. They are now a documented limit, and not fixed |
| In `messages` and the history check, a restored feed's numbers leap once, and a kept emit is private | Changed on purpose. Any other gap still fails |
| Attachments' ids have `worn.` | The rule changed on purpose, and the assertions are the same |
| `script_copies.rs`, `script_homes.rs`, the losses of `channels.rs`, the console's waits for a deploy | Stricter |
| The promise of timers adds the delay between members to its half second | No reading of another's clock can be surer than that. `phase` is unchanged, since seed 186's second would excuse most of its period |

### The last mends

A second reader, who wrote none of these, judged them on 8e678386. None hides a loss or a wrong answer. The checkers were judged by reading, with no planted fault.

| Change | Verdict | Why |
|---|---|---|
| In `serial`, a view of oneself reads no store (2d8274ff) | As strict | A view shows no store. A `conflict` still needs a use of the key, a wait and a rival's change. Its unit test refuses the same history for a field |
| `line` excuses a wait behind a witnessed question (69497723) | Stricter in part, and stands, but wider than the manual | [A client's order](../docs/promises.md#a-clients-order) lets only the asker keep others back. The gate and the checker also let those that came behind it, and the manual should say so. Only time is at stake |
| A write's wait ends by `made_way_at` (69497723) | Stricter | A later start now needs a question. Until an event's first start, any write or call in its plan [still excuses](#two-allowances-of-the-simulators-checkers) the wait |
| Knocks and waits for receipts end sooner (69497723) | Stricter | Each span can only shrink |
| `service` times a read after a trade from an undone run (69497723) | Less strict, and stands | The witness must show an undone ask of that query, and the timeout still needs a cause. Ages keep their old start. It covers every trade, though only a first one needs it |
| `progress`, for a new world in zones (69497723) | Less strict, and stands | Every node must still serve in 10 s, with an owner for each of its shards. Fifth voters then have 120 s, and the promises give them no time. Any new map counts as progress |
| `old_disks.rs` and `shares.rs` (9162bc9c, e818edb1) | Stricter | Both allowances are gone |
| `a_sleeper_that_starts_again…` lost an assertion of its premise (e818edb1) | Stands | It still fails with its fix taken out |
| `a_cut_that_heals…` (8e678386) | Stricter | It keeps its seed and bound, and has 40 more seeds. It fails with the fix taken out |
| `modules.rs` and the console's waits | As above | A parent's path is valid on purpose, and has a test. The waits match less |

### The last two fixes

The same reader found no way for either to lose a change or give a wrong answer. Each one's story passes, and fails with the fix taken out.

**The nonce in streams of scripts' copies** (f9328ef4) comes from a generator that each boot seeds at random, and is drawn again whenever a follower forgets a shard.
So a stream that has it began after the forgetting, and reads the ledger anew. An answer that reports a gap still counts as covering a deploy. That is safe, since the follower then answers no lookup until a later stream is whole.

**The new trial after a resignation** (8e678386) only brings a timer forward. Promises and the guards of votes still apply, and a trial raises no term.
By reading, it can cost time in two ways. A late `Resign` ends an election that might have won. And if the candidate's own vote is not yet saved, `run_election` doubles its wait and begins no trial. Neither was reproduced.

## Since release 7cc21189

Each verdict is by a reader who wrote neither the change nor its code. Tests that only lost a mark, or gained a step such as `found`, are left out.

### Rejected

| Change | What it let through | Now |
|---|---|---|
| `turns.rs` had rivals wait 9 to 10 s for a draft that held the gate and had a silent buyer | A breach of promise 5. The model allows that draft to let go | It lets go once its answer is overdue, and the old bound of 250 ms is back |
| Two cases of `sleeps-and-own-views` asserted that a loop clears a rival's value which it never used | A lost update, which 7cc21189 refused | They require a refusal, since [bug 303](bugs/303-views-lift-the-guard.md#open-again) is mended again |

### Less strict, and standing

| Change | What is no longer required | Why it stands |
|---|---|---|
| `crowds-at-a-busy-board` (nine cases), `crowds-of-poor-buyers`, `views-of-a-transfer` | Running side by side, for a busy view or the time before a fresh read, or a refusal with an effect | The model shows each old answer to be wrong for a later run. All must still be served, and exactly |
| `crowds-at-a-door`, and the late counts of `side-by-side-shapes` | Running side by side, for an assignment or an emit after a view and a letter | That was bug 462: an older view's assignment could land last. The doors now count |
| The crowds of `timers-and-sends-of-holders` | 60 mutual calls in 350 ms | They change a field before the call and use one after it. The model gives `conflict` if such handlers share. They have no bound now but their timeouts |
| `callees-and-leaves`: six of 60 rings. `circles-with-no-order`, `locks-in-calls-back` | That all are served | 7cc21189 served them by showing a handler half done. One prompt `conflict` is required, with exact states |
| `restore.rs`: six callers no longer form a ring | Circles of later calls across a restore, under load | `circles.rs` restores one such circle |
| `callees-and-leaves`, `gifts-from-callees`, `questions-to-a-failed-callee` | Marked bounds of 50 to 120 ms beside a failed callee | 7cc21189 never met them. Another avatar now waits 250 ms at most. Events with no avatar still wait, and that part stays marked as bug 380 |
| `calls-to-a-held-object` | That a callee which may call back is reached beside its object's holder | The knock waits for that holder. The old bounds hold for a leaf |
| `needs.rs`, `upgrades-come` | Marks of 86, 94, 174 and 311, and 150 ms for an event behind an upgrade | The waits are now the rule. Each must end by the deadline of what it waits for |
| `watches-through-failovers`, `replicas.rs`, `lines.luau` | Reads and watches beside their object's slow call to the same target | Those wait now, or a reward is given twice. The calls say `hold = false`, and the assertions are the same |
| `room.rs`, `starts-recover` | Marks of 357, and two of 60 | They assert `had_effect` and one entry on the list, so the failure is visible but remains |
| `shares.rs` | 10 ms for a ping while other nodes beat. It allows 14 | The old test passed by its phase, and there are six phases now. Any log message between other nodes grants the 14, and how often that happens was not counted. A neighbour that waited for even two more steps would still fail |
| The simulator's `claims` became `line` | That no later handler takes the gate first. It allows two | Rejected in part, [below](#two-allowances-of-the-simulators-checkers), and mended by b339762e |
| The simulator's `WallJump` | Three nodes on two machines that are wrong in one direction | The promises now assume that of a shard's members, where 7cc21189 assumed nothing of wall clocks. The fault is skipped for any three nodes, which is a little more than that |
| The simulator's `phase` | A timer's beat after a wrong wall clock in the opening stop | Any other jump of a wall clock already had that exemption |
| `folders.rs`, for bug 366 | That a world of a release which has no id yet gives out a map | `found` gives it one, and the upgrade says to run that |

### As strict, under a changed rule

| Change | What it asserts now |
|---|---|
| `slow-holder-is-no-circle`, `calls_to_oneself.rs` | A call behind a slow holder gets `timeout` and applies once, where it got `conflict` |
| `races-in-many-styles`, `holders.rs`, `circles.rs` | Circles that could fail must be served, with exact counts |
| `clock-and-late-bids`, `views-of-a-vanished-object`, `early.rs`, `locks.rs` | The rival waits for the holder or the receipt, and then sees its work |
| `lines.rs`, `steady.rs`, the other cases of `turns.rs` | A write follows its object's send until that has failed, and a draft takes the gate at its second setback |
| `destroy-and-go-on`, `removals.rs`, `remade.rs`, `returns.rs` | A handler ends whole after its destroy, and its id is taken until then. A delete stands in line |
| `undecided.rs` | The same four purchases with no write, which was bug 571, and three new cases for that |
| The other `sleeps-` files, and `gaps.rs` and `guard.rs` for the tests of the trace | A wrong program is refused at deploy, and its right twin is served. Judged by their names and removed assertions |
| `two_disks.rs`, `tokens.rs`, `folders.rs` | An operator's word in place of a wait of 30 or 40 s. They wait for longer than before to see that nothing goes on without it |
| `avatars.rs`, `budget.rs`, `transit.rs`, and the keys of bugs 519 and 534 | Refusals that are now the rule. Judged by their names and removed assertions |
| `serial`'s cause for a `conflict` after a sleep | For a while any change to the same table would do. Now the line must assign to a field or key that a rival changed after its last use |
| `serial`, `isolation`, `service` and `errors` | [The creators' rule](judging-the-gate.md). This verdict is their author's own |

## Less strict, and since made stricter

| Change | What it let through | Now |
|---|---|---|
| `callees-and-leaves` allowed 120 ms in place of 50 | A call's wait for a cut-off callee | It allows 60. The old bound is bug 380's marked test |
| `counts-beside-trades` accepted `timeout` | A count after an effect that never returns | The old case passes again. The other checks every payment, and ends within 2,050 ms |
| The simulator's `check_ahead` went | Claims that are too wide | `side-by-side-shapes` draws 50 handlers that must run side by side. Seeds still miss a needless wait that ends in time |
| `serial`'s `share_gate` | Any wait behind a gate whose other users needed the failed node, which is bug 174 | Those users add their time, and their need of that node excuses nothing. A seed that meets bug 174 fails |
| `contract` passed over stamps for a second after any machine's freeze | An error of any size, on any link | A stamp may be late only by as much as clocks stood still. Allowing for the receiver's clock alone failed 17 of 200 seeds, since senders and hops hide time too |
| `phase` allowed all machines' freezes, early or late | Any phase, once they added up to 850 ms | Only freezes of the timer's owner count, and only for late ticks |
| `age` allowed a freeze's length if any other overlapped it, or if any shard had two members on that machine | More than the manual does | Two of the reader's own followers must have stood still |
| Bug 391's mark in `scarcity.rs` became a plain assertion before its fix | The bug itself: one more byte in a log message let its four crowds pass without the fix | It has two larger crowds as well. It still rests on timing, so a later shift can hide the bug again |
| `service`'s `is_too_far_back` accepted an avatar's line's first refusal with one event ahead | A refusal by a line that is too short to know its pace | Eight must stand between the line's first and the event, as in the product. A shorter line may refuse only while it drains |
| `wait_for_room` counted peeks, and excused them | A wait for room in a session that was not full, and a peek's wait, though a peek takes no place there | Peeks neither count nor are excused |
| `claims` took the product's word that a lock's holder may pass the line | Any fault in `locked_out` | The scripts' own logs must show that the holder has asked for a lock for which a called handler waits |
| `serial` accepted `invalid` from any handler that destroys its object and has had no effect | A needless refusal | A wait that ends the turn must be able to follow the destroy, outside `world.all`. A generated handler always has a send left then |

## Less strict

| Change | What is no longer required | Why it stands |
|---|---|---|
| A start whose callee pays and then fails is tested as paid once and closed | That it also starts once the fault has healed | Only a second call could answer it, and that would pay again. It stays closed until a deploy: a part of bug 60 |
| `serial`'s `would_lose_update` | No `conflict` for a write after a view of the shop itself | The rule requires that conflict, if a rival changed the path during a sleep. The model also checks such writes now |
| `serial`'s windows | That a stretch with changes stands at its call back's place in the book | No promise names that place. The stretch is still whole, and every value and real time must fit |
| The simulator's `errors` | No `denied` for a use of an `avatar` that a creator may have made | That is bug 39's rule. `access` requires that no such use succeeds, except of ids that come and go |
| `errors`, by `drains` | That an object never stands idle while its last `_upgrade` waits for a sleeper | The manual holds events for that. Only those sleeps count, and bug 312 was still found. With a failed server it is bug 311, which has a marked test |
| `service`, by `explain_refusal` | That a line is still too long when its refusal arrives | The line decides when the turn is undone. That moment counts only if it is within one step's time of the answer |
| `age` | That a view's age counts from when the script got it, just after its machine was frozen | Freezes are new, and outside the assumptions. It is bug 34's known issue. A later turn may count from its request's sending, which only `hidden_pause.rs` holds more tightly |
| `age`, by `stood_since` | That an unseen freeze has left an age a second later in true time, if the reader was frozen again | The age is on the reader's clock. The size of the allowance is the same |
| `age`, by `is_just_begun` | That a client's read is aged from its sending, if that was in a freeze's first 20 ms | It adds under 20 ms, and is a part of bug 34 with no marked test of its own. Only a freeze of the node which answered counts |
| `isolation`, by `time_for_clocks` | The old bound, for a step whose shards held entries for a check of clocks | That round trip is bug 34's cost with or without a failed node. Only time that was really spent counts, and each such hold now has a bound |
| `contract`, by `woke_at` | That stamps are right a second after a freeze, if another fault has kept that machine paused | Its peers still echo its old clock. The size of the error is bounded as before |
| `serial`'s `share_gate`, also in scripts that may destroy | That handlers with no field in common take no time from each other | It is bug 174's wait, with no failed node |
| `serial`'s `time_in_circles` | That a visit's time leaves out calls that failed between two shops | The manual parts such circles by a timeout. It adds 2 s for each such failure while the other shop was calling, but does not prove that there was a circle |
| `serial`'s windows, after a call to the other shop | That a stretch stands at the place in the book of its gift, or of its look by a computed id | As for a call back above |
| `claims`, by `is_awaited` | That a circle's call keeps to the line while a holder has let go | Bystanders in that line wait for the holder, and it for the call. The product itself says which calls those are, as it does for calls back |
| Two stories of large results in `budget.rs` | That a holder whose handlers have overdrawn its keys can still send keyed events to that creator | The other choice forgot outcomes (bug 353). The release refused sooner. It is a part of bug 63 again, and has no marked test |
| `deadlines-of-a-read-asked-anew`, whose slower line takes 700 ms and not 800 | That a read of 800 ms which is asked anew ends within its 1 s | At 800 ms the read's whole second is used up, so the seed decides: it waits 200 ms for the fetch under way, and 800 ms for its own. On eight seeds, 799 ms always passes and 801 ms never does, in 62b93f0 too. Both lines still take over half of the timeout, which is what shows bug 400 |
| `upgrades-come` marks sleeps of seven minutes again | Nothing that 3da40e6 required | The fix that passed it was undone, and the test of that fix went with it |
| The control of bug 73's first test, which is not in this repository | That a new follower's first view is from before a turn that is being saved | No promise names that view. `followers.rs` requires the emit of every turn after the first view, whichever that is |
| Seven cases of `callees-and-leaves`, `questions-to-a-failed-callee`, `order-of-a-clients-events` and `gifts-from-callees` are marked as bug 380 | That a client waits at most about 100 ms behind its own event's call to a failed node | It is a product fault, and the cost of fixing bug 301's `conflict`. The bounds are the same, and any other failure still fails them. The wait may now last until the call's timeout, which `questions-to-a-failed-callee` holds. Two of the seven share no field with the stuck event, and no fix has been tried for those |
| `errors`, by `wait_for_room` | That a client's request does not time out while a whole room of its earlier ones to that shard is open | A session takes requests in order, and only seeds with a room of 4 to 64 can fill it. Those ahead are judged only if they time out too |
| `age`, by `is_shared` | That a peek keeps its age if two followers stood still with the node that served it | That is a wrong answer, but a part of bug 34 that the manual names and a marked test shows. It is wider than that needs: two followers of any one of that node's shards are enough. Ghosts now get the allowances that actors had. For scripts it is stricter, since one follower was enough |
| `isolation`, by `needs_callers_lock` | That a call ends soon if its callee asks for a lock that the caller holds | A lock is held until its handler ends, so that call can only time out. It adds that call's own timeout, twice if keyed. It goes by the plan, so it adds that time even if the callee never reached the lock |
| `Trail::activity`, by `goes_on` | That a shop's wait counts as over at a turn that only sends and is not its handler's last | Such a handler still waits in another branch. The span still ends at an undoing, and after one call's timeout |
| `service`, by `is_too_far_back` and `is_draining` | That an avatar's line never refuses an event | The manual has that refusal, and the rule for draining still catches bug 461. Each drain must go back to a refusal by a line of over 8 |
| The client of `check_room_behind_peeks_of_a_lost_shard`, in `peeks.rs` | That the story holds for a client whose two ways into the grid both fail | It got such a client only by a shift of random draws, and the assertions are the same. That client found bug 460, which has two stories. Neither requires that peeks which reach a node late give up their places when their client's time is up |
| The pinned seeds of bugs 394 to 396 went | That those three seeds keep failing | Bugs 394 and 395 have stories that pass. Bug 396 was the checker's fault, and has no test |
| `serial`'s `waits_to_destroy` | That a destroy takes no time from earlier handlers that use nothing of its shop | The old bound was wrong: bug 20's fix makes it wait for them. Their need of a failed node still excuses nothing. It goes by the plan, so it also adds the time of a handler whose only call is its last step, and for a destroy that is never reached. `destroy-in-line` bounds the wait |
| `await_room_in_busy_logs`, before a seed mends its scripts | That all logs are idle at once within 1.25 s. They now have 120 s | The old wait was wrong, since nothing promises idle logs while handlers still call each other. A log must still save within a second all that it had, so a stuck or slow one fails as before. The other callers keep the old wait |
| `upkeep` first switches off nodes that have left the map | That its chores hold beside a drained node that still runs | It took such a node for a spare (bug 548). Only seeds that lost a drain's answer had one. No limit changed, and a story of `folders.rs` requires the replacement once a node has joined |
| The six pinned seeds of bugs 546 to 549 went | That those seeds keep failing | Bug 546 has a test in the log's `owners.rs`, and two seeds were the checkers' mistakes. The other three are parts of bugs 173 and 422, which have marked cases. On bab7c241, seeds 16204716 and 16037639 still fail, and 16025561 passes with no fix of its cause |
| `a_callee_that_sits_out_an_outage_can_be_deleted_and_its_start_given_up` | That the delete succeeds at once. It must get `conflict`, and succeed a minute later | The old story required a delete to cut a half-done handler, which is bug 523. All that follows is the same. The minute is a real cost of that fix |
| `timers-and-sends-of-holders` lost 59 passing cases | That timers and watches are part of a claim | Their fix was undone, and no test of 9c8c2cfd required them. Marked cases show timers, sends and spawns, but none shows a watch. Its crowds are new ones, and the four old ones still pass on bab7c241 |
| One case of `drafts-and-old-answers`, two of `views-of-two-flags` and one of `crowds-at-a-door` are marked again, and the door that reads passes went | What fixes since 9c8c2cfd had given | Those fixes caused bugs 577, 572 and 579, and were undone or narrowed. These are product faults, which the README lists. The marked cases keep their load and assertions. No test of 9c8c2cfd required any of the five |

## As strict, with a setting that is not the default

| Tests | Setting | The default is tested by |
|---|---|---|
| The log's `guards.rs`, and one story of `resends.rs` | `trust_disk`: no wait of 30 s for a fourth member (bug 11). Limits, timing and seeds are the same | `two_disks.rs`, and the random faults, which keep the wait |
| `lines.rs`, and three stories of `order.rs` | `line_patience` of 1 s, not 25 ms (bug 90), since they hold a verdict back for 100 ms | `needs.rs`, and every seed's `order` |
| The seeds, and most stories | `founding_wait` of 0 (bug 3) | `folders.rs`, and the tests on real processes |

The settings stand for costs. Three members that have restarted no longer serve at once, a burn no longer waits for a slow verdict, and a founding takes a second.

## As strict or stricter

| Tests | Change |
|---|---|
| Four stories of `claims.rs`, two of `redelivery.rs`, one each of `overload.rs` and `quotas.rs`, and one of the console | They asserted a bug (24, 8, 84, 85 and 74), and now assert the right result |
| `serial` | Circles excuse no `conflict`, an answered call back is always inside its cause, no rival may destroy amid a stretch, and a search that gives up fails. It draws more shapes, so seeds have other handlers |
| The simulator's `isolation`, `service` and `errors` | Starved trades, full sessions and waiting callees excuse nothing. In `isolation` nor does a burn's line, a failed trade excuses only its own items while it may be undecided, and whole events are timed |
| The simulator's runs | Restores go through the real file. The world must come to rest a second time before it is read |
| The fault harness | No backup is passed over, and each must be one moment of the world |
| `resends.rs`, a run of gaps | It fills the session with open requests, since one slow request no longer does. Both bounds are the same |
| `offers.rs` | Six stories went with the path that they tested, and the seventh has two more delays |
| `begin_holder` in `claims.rs`; `entries.rs`; `whole_restores.rs` | Only their set-up changed |
| The writer of releases' fixtures | It no longer requires a write to wait behind a send, which only 76422ca made it do. The readers' checks are the same |
| The simulator's `order` and `backups` | Two functions of `order` take the handler as an argument. A shop's book counts among its parties, since it now holds swords |
| `serial`'s wares | They are new shapes. Deals in doubt widen only counts of wares, and the last counts of those are not compared |
| The five pinned seeds of `cli/tests/sim.rs` | They were marked tests, which any change of timing disarms. Bugs 170, 172 and 173 have stories, and 174 a marked one. Bug 171 was the checker's, and its story holds the product to `drains` |
| The marked tests of bugs 4, 34, 36, 60, 72, 92, 111, 120, 130, 140, 141, 200 and 201 | Each lost its mark, and has its old case or a like one among more |
| Bug 150's marked test in `budget.rs` | It reads the replicas' bytes where it counted replicas, some of which are still empty. It has the same bound, a floor, and watches ten times as long |
| `starts-repeat-nothing` | Its callee now raises `timeout` itself, since a real one is sat out. `starts-recover` has the real one, and requires one payment |
| Five stories that hold back a script's fetch | They hold back its followers' copies too |
| `steady.rs` | Its floor, which had been halved, is back |
| `a_restore_goes_on_through_splits` | Its last backup waits for the shards to settle. The restore and the comparison are the same |
| `errors_timeouts_and_syncs_are_counted` | Its timeouts are 1 s, not 50 ms. It times nothing, counts the same, and asserts one more code |
| `upkeep` | It has one more chore |
| The simulator's `sends` and `watches` | They asserted bug 373. A send to a false avatar must now never arrive, and a watch of one must miss the last change. All others are checked as before. Only `avatars.rs` requires that such a send is listed |
| `names_until`, in the tests of HTTP | It passes over the new `unreachable`, and asserts the same of `line` and `missed`. No test requires that a healthy node is never named |
| The seeded story of sends and calls in `channels.rs` | It waits up to 10 s for owners before each fault, since it could not fail over a shard that had none. So no fault begins in such a gap. It has two more seeds, and the same assertions |
| `the_operators_keys_leave_a_full_shard_room_for_keys_to_creators_objects` | Three creators fill the shard, where one did not. It requires of 600 keys what it did of one |
| `callees-of-one-name` | Its first three cases slow the link later, so that the caller still guesses. Their assertions are the same, and four new cases require service on a link that was always slow |
| The story of an id that a release made again, in `tokens.rs` | It makes the same comparison after a failover too |
| The fault harness | A restarted process has its limit on memory from its first instruction |
| `both_sides_of_every_transfer_keep_their_history_across_a_restore` | It asserts the same of the restored lists. Its guard now counts live lists that wait for a verdict (bug 506), where it counted rows that they lacked. Run with no verdict held back, the guard counts 0 in place of 50, and fails as it should. It no longer requires an answer to those live lists, which `undecided.rs` does |
| The stage of the client's session tests | It acknowledges each `Follow`, as an owner now does (bug 512). No assertion changed, and each older test of follows requires that something is shown, so none passes because all was dropped. It has no saves, so it cannot show an owner's unsaved emits going to a new follower |
| The crowd of sleepers, which moved from `budget.rs` to `room.rs` | The marked test asked for 3.6 MB in a budget of 2 MiB, which no fix could give. The new one deletes finished tills. It requires no error, each sale once, and under 3 MiB throughout, so some must wait. What is left of bug 357 has two marked tests |
| Bug 130's test in `releases.rs` | The marked case passes, in three formats and after two resumptions. A turn that a release itself ran has a passing test and a marked one |
| `deleting_a_script_whose_starts_all_fail_holds_up_no_one` | It asserted bug 502. It now requires all 2,000 starts after the deletion and none after a deploy, with the same bound on writes in both |
| Bug 355's mark in `transit.rs` | It requires 12 writes in place of 3, which include those. The bug shows only in later ones, so the mark rests on timing |
| `assert_outlives_strangers`, in `folders.rs` | It also requires that no stranger rescues a shard. Each older caller restarts the same nodes |
| `circles-with-no-order` | Its two marked cases pass, in rings of 2 and 3 and with four gaps. The new marked ones add a write before the call |
| `sleeps-and-own-views` | The marked drain passes, in six forms. Each first writes the field `n`, which the marked one did not. That one was run again, and passes too |
| The grid's `hidden_pause.rs` | Its marked case passes. The link is idle for 151 ms longer, and the frame comes 49 ms sooner after the pause. 31 more pauses are tried |
| `offers-and-rolls`, `counts-beside-trades`, `callees-of-one-name`, `slow-holder-is-no-circle`, `sleeps-between-check-and-view`, `locks-in-calls-back`, `deadlines-of-a-read-beside-a-trade`, and the tests of bugs 34, 201, 325 and 424 | Marks came off. Each keeps its case and requires at least as much. `sleeps-between-check-and-view` now also requires that the loser gets `conflict` |
| The simulator's `phase`, its freezes and its client | A freeze records each shard's real voters, and an answer records the node that sent it. `phase` allows the same |
| The loop of `sleeps-between-check-and-view` that tests all values for something else | It required two handlers to get one seat, which is a lost update. It now requires that one does, and that the other gets `conflict` |
| The board of `views-of-paused-turns`, and `rush` in `crowds-at-a-busy-board` | The board has a script with one handler, which only a new case calls. `rush` takes near buyers and more handlers, which only new cases pass. The older cases have the same load, timing and assertions, and the files as they were still pass after the fix of bug 543 |
| `views-across-an-effect`, `destroy-and-go-on`, `sleeps-and-computed-keys`, `removals.rs`, `room.rs` and `cli/tests/sim.rs` | They only gained cases, and their scripts handlers for those. The new mark of bug 462 is on a case that was right before the fix of [bug 536](bugs/536-a-door-serves-one-at-a-time.md), though no test required it. Bug 546's mark is a pinned seed, so a change of timing can hide the bug and fail that test |
| The deletes of `removals.rs` | They required a delete to succeed after its wait, which is bug 523. They now require `conflict` and whole gold within the same times. The old mark's assertion is among them |
| Bug 357's marked write in `room.rs` | It passes, as one of seven ways under three faults, with a wait of 20 s in place of 2. Five of those 21 cases were marked again when [bug 569](bugs/569-retried-write-lands-late.md) was fixed, and a write and a call side by side gave way to a call beside a sleep. No test of 9c8c2cfd required those |
| `views-of-paused-turns`, `destroy-and-go-on`, `crowds-at-a-busy-board`, `drafts-and-old-answers`, `sleeps-and-computed-keys` and `crowds-at-a-door` | Thirteen marks came off. The files of 9c8c2cfd were run on bab7c241: those 13 failed only because their bugs no longer show, and the other 132 cases passed. One case of bug 523 is now refused with no effect, where the mark asked only for whole gold. The door's switch now has a field that keeps changing, which is harder |
| `claims`, by `has_lock_of_call`, and `serial`'s `may_suspend_after` | Each adds a condition to an old allowance, so both are only stricter |
| The log's simulated network, `old_keys.rs`, and the callers of `RestoreScript` | Only their set-up changed. No older test stalls a link |
| `follow_over_a_narrow_line`, in the client's `reads.rs` | It waits 5 ms, so that the stage acknowledges a `Follow` before its views, as a real owner does. Its sizes, rounds and bounds on resets are the same |
| The crowds of `fresh_crowds.rs`, and the door's races in `crowds-at-a-door` | The crowds moved into a helper, with the same load and 900 ms. The races start their second event and then wait for it, and have three more cases |

## Planted faults

Each was run on seeds 1 to 300, which pass without it, under the narrowed checkers.

| Fault | Caught by |
|---|---|
| A new owner does not make up a repeating timer's lost time | `phase`, in 14 seeds |
| A line refuses with ten times its margin | `service`, in 3 seeds |
| Every handler that waits takes the gate alone | No seed. 40 of the 50 cases of `side-by-side-shapes` |
| Events that are held for an upgrade are not woken by it | No seed |
| An owner ignores that its clock has stood still | No seed. Nor did `age` object in seeds 301 to 1,500. Seed 718 failed `serial`, by a `conflict` that was not traced |

## Taken back

For a while `age` excused a client's read after any freeze of a machine that held an owner and one of its followers, so that seed 11401044 passed. An independent review found that
this hid [a part of bug 34 that a fix could see](bugs/34-hidden-pause.md#two-followers-that-can-tell), and any other fault that ages a peek in such a seed. That part is fixed, and the like allowance for scripts' reads is gone too.
Both now need two followers that stood still with the node which served the read.

## The history check, under the gate

These were changed by the review that ran the check, which wrote none of the product's changes. No bound on delay was raised.

| Check or script | Change | Why |
|---|---|---|
| `fast-paths-ran` | In place of `offers_held`, the record must show two offers of one buyer open at once, of which one paid and one was short | That path was removed on purpose. The race that it served must still have run |
| `isolation-behind-an-avatar` | **Less strict:** the avatar's second event may wait, but only until 100 ms after her first. The old bound now holds for the same client's write, read and other avatar | The handlers' rule keeps an avatar's events in order |
| `isolation-behind-an-upgrade` | **Less strict** in the same way, for the event behind `_upgrade`. The old bound holds for the deploy, a write, a read and another object of that script | `_upgrade` stands in line by the rule |
| The same | Its deploy goes through a healthy node | It chose one at random. A paused node cannot answer its callers, so one run in five took 10 s |
| The vault's `nap` | **Less strict:** with `hold = false` it may get `conflict` before an effect too. One in five says `hold = true`, and without a lock may get none. Its chain of records is judged as before | Such a handler no longer starts again |
| The vault's `enter`, the clerk's `serve`, the prop's `_fade` | Their sleeps say `hold = false` | A deploy refuses them otherwise. They let others in as they did |
| The agent's `push` | Its write and call say `hold = false` | Its retry loop is not plain, so it now held the agent. At 40 ms that overloaded agents with no fault. The upgrade step keeps the old concurrency, and the checks on bystanders need no exemption |
| `nothing-is-left`, `restore-keeps-the-rules` | Entries of the kinds `event` and `call` are read and cleared first. Any other still fails | They are new, and cannot be retried. `half-done-handlers-are-listed` judges those of the recorded load |
| `answers-tell-the-truth` | A refused request is not charged with the mark `:saw` | A separate `follow` makes that under the same name, whatever the first request's fate |

`errors-admit-effects`, `half-done-handlers-are-listed`, `calls-follow-sends` and `timers-keep-order` are new. Their requests take about 2% of the second load's actions.

### Verdicts

These are by a later reader, who wrote none of the changes. They were judged from the diffs, against the design and the manual. Only `nap` was run.

| Change | Verdict | Why |
|---|---|---|
| The vault's `nap` | **Rejected in part.** The check is still too loose | The manual allows that `conflict` only once the handler has had an effect, and the reason given above is wrong: a handler with none [still starts again](check-of-sleeps.md). Eight such naps at once were all served in the simulator, with and without the lock and `hold`. `may_fail_with` should also require `args["effect"]`, as it did. The new case with `hold = true` is stricter, and stands |
| `isolation-behind-an-avatar` | Less strict, and stands | The rule puts an event behind its avatar's earlier one, and promise 5 then gives it that one's needs. The wait is bounded, and three more requests are held to the old bound |
| `isolation-behind-an-upgrade` | Less strict, and stands | The rule and the manual make events wait behind `_upgrade`. It is a real loss, since 7cc21189 served that event in about 100 ms. The pause is too short to show that the old code serves an event which would time out |
| Its deploy through a healthy node | As strict | A caller needs the node that it calls. The deploy's answer is now judged too |
| The agent's `push` | Less strict, and stands | It is the changelog's step for a loop of retries. But the load no longer shows what such a script suffers if no one takes that step: overload at 40 ms, with no fault |
| `nothing-is-left`, `restore-keeps-the-rules` | Less strict, and stands | These entries cannot be retried, so they must be cleared. Those of the background load are kept in the record, and no check judges them |
| `enter`, `serve` and `_fade` | As strict | They let others in as before, and their checks are the same |
| `fast-paths-ran` | As strict | It judges no promise, and still requires the race |
| `answers-tell-the-truth` | As strict | Only the watch of a `follow` makes a `:saw`, and the checks of views judge that mark |
| The simulator's `phase`, after a wrong wall clock in the opening stop | Less strict, and stands | The manual lets one wrong clock move a beat by under a second, which is any phase at this period. Eight in nine seeds with a stop now skip that check |
| The limit of follows, in `quotas.rs` | As strict | A repeat at the limit is still taken, and one new id is still refused. The second round shows that such a round reaches the limit. No one found which change made the simulated client unfollow sooner |
| `hold = false` in `stores.luau` | As strict | No assertion changed. The option removes the coarse guard, so the story's conflicts must come from the check of assignments, which is what it tests |

## Two allowances of the simulator's checkers

These were judged by a reader who wrote neither them nor the gate, by running seeds without them. The first has since been mended, by b339762e.

**`line` allows two overtakers: rejected in part.** The manual promises no order at the gate, so the allowance hides no broken promise. But a count is the wrong test, and errs both ways. Overtakers had two causes:

- A send is let in first to part a circle, as a call is. The checker excuses only calls. So it wrongly fails seed 50068 of 61c46843, where all that came later and went first were such letters, and the waiter was served in its place.
- A handler that becomes first in its avatar's lane runs before the line moves, and a waiter that needs no gate does not bar it (seeds 811 and 882, by about 60 ms). That departs from "oldest first", and the allowance hides it.
  A stream of one avatar's calls did not starve a waiter in three shapes that were tried, but nothing shows that it cannot.

With sends excused and no other overtaker allowed, only those two of seeds 1 to 1,500 fail `line`. The checker should name both causes and allow no other.

**A client's write may wait behind any of its earlier events that has a write or call: needed, but too wide.** The promises keep a write only behind an event that waits for plain code, or has changed something and must ask about its callee.
The checker also excuses it behind one that only waits for a holder, or whose letter comes in a later turn. Without the allowance one of 1,100 seeds fails for a write's wait (1103, after 5.3 s), so it is seldom needed, and whether that event had asked was not traced.
So the seeds would miss writes that wrongly queue behind such events, though not behind events with no letter. The witness should record questions. Only time is at stake.

## A lock after a destroy

`serial` ended a stretch at any lock that a rival might have had, and then required the shop to exist. A destroy ends those rivals, so the lock is free and the handler rightly goes on (seeds 103532 and 104236).
That one stretch is now judged whole, and a sleep there is still refused.

## Since 55f7dd3a

One reader, who wrote none of these changes, judged them by their diffs. No fault was planted. Tests that only lost a mark, gained cases or followed a rename are left out.

### Too wide, and since mended

| Change | What it let through | Now |
|---|---|---|
| `errors` counts a request's own knock (7fecf9b4) | Up to 2 s before each letter with both objects idle, as after a lost knock. It looks neither at the target nor at why the run was undone | Mended: 1772f2c9 requires a rival at the target |
| Five fault tests of the grid and the beat, and `a_read_does_not_chase…`, set the former beat (531e936b) | Whatever those faults cost on the only beat that servers use. They were changed because they failed there | Mended: ae196f7c shortens the beat, and they use the default again |
| `read_pages` asks up to 20 times (1ba4698b) | Refusals in every story that reads a backup, for one failure that was not traced | Mended: ae196f7c removes the retry |
| `a_load_of_unequal_events…` needs three seeds for its premise | The load that had failed can leave the check. A new story has that load's failover, but not its slow event | Mended: c8e2eabb brings back the old form |
| `upkeep` counts machines against the group's own voters | Three voters on three machines | Mended: c8e2eabb also requires four voters at least |

### Accepted

| Change | Verdict | Why |
|---|---|---|
| `serial` reads a self-call's views in place (b339762e) | As strict | Each view is still checked, and now at one place among its callee's writes |
| `line` names its overtakers (b339762e) | As [asked for](#two-allowances-of-the-simulators-checkers) | It allowed no other, until [an overdue write](#from-db3fe5cb-on) became a third. Sends and the next of a lane have no bound, so it would miss starvation by those |
| The checkers and stories of bare names (b67f0c56) | As strict, under a changed rule | Every use must be refused. Only stories have such objects now, and none has a key's outcome that a release kept for one |
| `contract` lets a watermark be lost | As strict, under a changed rule | It still may not pass a frame, and ages are judged as before |
| `followers_that_restart_during_a_hidden_pause…` brings node 3 back | As strict | The manual has that shard wait. The owner has 2 s to give an old answer, and another story needs an answer with one restarted |
| The story of a stalled node's backup; the simulator's taker and restore | As strict | The pause is 150 ms where it was 200, but comes in every try, and 15 ms bounds every write. A seed may still lose a cut after 3 s, so only stories show that it lasts |
| Zones in a third of the seeds, and five voters in the log's storms | As strict | Faults also strike whole zones. Seeds that do not reshape first wait for their fifth voters |
| `endless_loops_do_not_delay_a_neighbour` (05f08388) | Less strict, and taken back by ae196f7c | Scripts' copies take a follower's step as the log's heartbeats do, once in 2 s for each stream. Both bounds are the same |
| The other tests of the beat | As strict, under a changed rule | They count beats and packets. The story of a light crowd went with the gathering that it tested |
| `accepted.luau`, `guard.rs`, and `hold = false` on two `world.all`s | As strict | The old shapes must now be refused, and still run when stored. The option only lifts the check of branches |
| The cases of leaves, in `plain.rs` | Stricter | They also name the leaf's kind |
| `budget.rs`; the fill in HTTP's `keys.rs` | As strict | The first had asserted bug 63. The second only makes sure of its premise |
| The tests of errors, in Python and `model` | As strict, but for one line | They use causes in place of words. No unit test now shows that `had_effect` outlasts `kept` |
| `a_table_is_lent_again_only_to_the_same_creator` | Gone | It went with `records.rs` |
| `world` and `crowd.luau` | The same load | Code moved, and the draws are the same |

### The mends, and later changes

A second reader, who wrote none of these, judged them by reading. Nothing was run.

| Change | Verdict | Why |
|---|---|---|
| `errors` excuses a knock by `at_knocks` (1772f2c9) | Stricter, as asked for | An idle target now excuses only one unhindered step, where it excused 2 s. Its rivals count as they do for the letter itself |
| `service` times a read by `timed_from` (b9e32539) | Less strict, and stands | The old start left out a wait that `charge_wait` counts. The witness must show an undone ask of the same query on that node, after the last letter. The timeout still needs a cause, and ages keep their old start. Two equal reads in one turn can be taken for each other |
| `serial` takes a run's lines for its empty trail (5ab3ddd5) | Less strict, and stands | The old check could accept no such `conflict`, however right. It still needs a use, a sleep or call, a store, and a rival's standing change to that part. It cannot tell whether the run reached those lines, and takes `had_effect` on trust. Runs with a trail are judged as before |
| `upkeep` and `a_load_of_unequal_events…` (c8e2eabb) | As strict as at 55f7dd3a | The story is the old one. `upkeep` allows a fifth voter, on a machine of its own |
| The pinned fault tests, `read_pages` and the ping (ae196f7c) | Stricter | They have the default settings, the single try and the old allowance again |
| The beat's unit tests (ae196f7c) | As strict, under a changed rule | Periods are still exact. Row and plane are compared with slower nodes, since both now reach the cap of 3 ms otherwise. The cases of hurry went with their code |
| `a_light_crowd_seldom_meets_a_beat` (ae196f7c) | Stands under a changed rule, but lost a check | It allows 1% of the possible beats. The story that it replaces also held a light crowd's gifts to a p99 of 50 ms. This one looks at no answer, so it would pass if all were refused |
| The two stories that time cold reads (abff7d85) | Less strict, and stand | Each takes one more round trip, since the old times needed [a shortcut that gave a wrong answer](confirming-beside.md#why-it-failed). No release had it. Their loads, seeds and windows of 15 ms are the same, so a round trip more or less fails. The stories of hidden pauses are unchanged, and there is one more |

### An election's change

04b70b4d lets a new disk count its own node's old seat as lost. The same reader found no way for that to elect an owner that lacks an acknowledged entry.
It ends a wait and adds no vote: the loss has no age, so the seat is never given up, and raft-rs still needs a quorum of each set of voters. Every other seat that is not lost must agree too.
Two of those had each entry that the old seat helped to commit, so a loss takes three bad disks. Other candidates already counted that seat as lost, on this node's word.

A stall remained, which was reasoned here and [later shown and mended](lost-disks.md#a-second-loss-in-mid-change). If a second of four disks is lost at that moment, the outgoing voters need a rescue. The newcomer never gives up its old seat, so it cannot win, and it refuses shorter logs.

## A second reader's verdicts on 0.4.0

The reader wrote none of these changes, and went through every removed or altered line of a test or checker from b9587499 to 2a186df5. They were judged by reading, and no fault was planted.
The sections after this one list the changes as their authors did. None hides a loss or a wrong answer.

| Change | Verdict |
|---|---|
| The test that an unfinished upgrade refuses a newer backup was deleted | Weaker, since format 9 stores records that 0.3.0 cannot restore. It is back, and such backups have a number of their own. Real nodes of 0.3.0 refuse one whole. |
| The other deleted tests of format 7, and of 0.2.0's commands | Right. Each tested code that is gone. |
| A build that skips a finish is no longer refused | Right. A unit test in the client's `transport.rs` still requires that builds with no format in common refuse each other. |
| Feeds' cursors (2103, 5505), frames (1703), emits out of order (1701), loads (4502), changes in doubt (5501) | Each asks for the new outcome exactly. `sensors` has lost an allowance. |
| Barred handlers (2211, 2212, 4200) | As strict. `barred.rs` has a handler of each deleted kind, and requires that nothing was done. The guard's tests still run, before the finish. |
| Twins (2008) and guests (1016) | Stricter. The case with no generation counter is still marked. |
| Waits for room (2400, 3703, 4400, 6102) | Stricter: each half-way end has become a whole one. Two refusals with nothing done have become waits, which is the cure's price. |
| Withheld handlers (132) | Right. The story now has four kinds of wait, each through a failover too. |
| The quota on watches; the small simulator; Python's tests on asyncio | As strict. "At most one pause" still fails a client that tries each dead connection. |
| A try that was never made counts as a losing roll | Stands. It trusts the error's words, so it would miss a runtime that said so of a try that had drawn. |
| Colliding strings | Right. Lists are now bounded by their cost, and maps still spend their budget. The test of a script that is full of them only compiles it. |
| The console's cut stream | As strict |
| Not listed below: the proxy in TypeScript's `batches.test.js` passes an answer's head on at once | An easier set-up, with the same assertions. It stands, since the manual asks that of a proxy. The clients' page now says that a call which is slow to arrive can be passed, so overlapping calls have no promised order. |
| Not listed below: `bench` counts a `partial` error as perhaps applied | Stands. It holds only for streams that are counted in several fields, which are new. Each field's rise is still bounded, and the request still counts as an error. |
| Not listed below: the history check sends `Frame-Time`; `bench` runs every workload from many clients too; the fault tests judge each change of a batch | As strict, or stricter |

The same reader read the lines that the promises and the limits have gained. Three of them stated a remaining fault only as a rule for users, so each now has a row among the [known issues](../docs/known-issues.md):
two nodes that move at once (2008), a refused handler that begins before the finish (2211), and a shop that waits for a stranger's full share (6102).

## For 0.4.0

| Test | Change | Why |
|---|---|---|
| `rolling`: a build that skips a finish is refused; an unfinished upgrade to 0.2.0 rolls | Replaced by one story, in which a world whose last upgrade was never finished opens after a stop | [Such a folder must open](earlier-formats.md), and only rolling from 0.2.0 has ended |
| Two stories of 0.2.0's `backup` command, one of an emit from before format 8, the unit test of nodes that list no copies, and `upgrade`'s test of rounds before the finish | Deleted | Each tested a switch of format 7, which no build writes any more |

## Feeds, frames and streams in 0.4.0

| Test | Change | Why |
|---|---|---|
| `a_cursor_from_before_a_restore_skips_no_later_sale` | Replaced by `a_cursor_that_is_past_the_backup_is_refused_and_the_named_one_skips_no_sale` | That cursor is now refused (bug 2103). The number that the error names must give every later sale. |
| The two tests of cursors in `restores.rs` | Each requires a refusal where it required success, and keeps its other checks | The same |
| `a_spawns_start_has_one_key_in_both_worlds`, which was marked | Replaced by `a_reader_that_has_had_a_starts_emit_is_stopped_before_its_twin` | No key can cure it. The two keys are a documented limit, and the reader is stopped. |
| `a_connector_repeats_the_keys_of_the_one_whose_cursor_it_takes_over` | Deleted with its code. Another test expects a cursor with no blank line after it. | It served only connectors of 0.2.0 |
| Three stories of the guess in `frame_numbers.rs` | Replaced by four that require exact outcomes with and without a time | The guess is gone (bug 1703) |
| `a_late_copy_of_a_runs_first_frame_makes_no_visit`, which was marked | Its copy goes as a gateway passes one on, and must get `conflict` | A session would now stamp it as a new frame |
| `frames_that_are_resent_long_after_a_failover_repeat_no_visit` | Requires `conflict` where it required success, and the same visits | A new owner refuses stamped frames that are 5 s old |
| The simulator's `sensors` | Stricter: a frame that is over a second late may no longer be out of order | Bug 1703 |
| The HTTP tests of frames, and the history check | Send `Frame-Time`, with the same checks | It is required |
| `a_bad_frame_is_refused_whole_and_the_largest_is_taken` | Its event for another region has moved to `a_bad_event_is_refused_alone` | Bug 6301 |
| TypeScript's test of an item with no count | In a frame, `invalid` is now that event's result, and no longer thrown | Bug 6301 |
| `an_attachments_emits_keep_one_order_just_after_its_wearer_has_come`, which was marked | Replaced by one that requires `e2 missed e1` | The promise is order or `missed` (bug 1701) |
| `an_attachments_emit_that_is_over_a_second_late_is_passed_with_a_word_and_not_lost` | Requires a second `missed`, just before the late emit | The same |
| The marked tests of bugs 2211 and 4200 in the engine's `gaps.rs`, and 2212's oversell in `names.rs` | Their handlers moved to `barred.rs`, which requires each to fail with nothing done | [They no longer begin](barred-handlers.md) |
| Bug 2212's marked test of an edit that only a later version makes | It asks for the old entry, and that the script is accepted | A plain write that replaced the table would give the same |
| The engine's `guard.rs` and `stored_scripts.rs`, the first test of `random_shops.rs`, four tests of `state.rs`, and one each of `gaps.rs`, `stores.rs` and `determinism.rs` | They run before the finish, with the same scripts and assertions. A new test runs the random shops after it. | They test the guard, which still serves handlers that began before the finish |
| The two stories of a stored sleeper that starts again, in `interrupted.rs` | Their world is in format 8 | The check refuses their script |
| Three bodies in two tests of the engine's `stores.rs` | Their sleeps say `hold = true` | The check refuses them, and no rival takes part |

## Since 0.3.0: the log, hosts and tokens

| Change | Why |
|---|---|
| `a_process_that_has_run_on_beyond_a_cut_from_its_twin_elects_no_one` is unmarked, and has moved to `sites.rs` | Its twin now has a site of its own. It also runs after an upgrade, and requires the far side to serve. The five stories in which a twin saves beside an absent member are unchanged: their twins share a site. |
| `a_guest_that_is_set_back_to_an_outage_of_the_same_zone_elects_no_one` is now two | One restarts the guest's node, as the server does on the hypervisor's word, and passes. `nor_does_it_with_no_generation_counter` is the old test, still marked. |
| Python's `test_a_change_stays_in_doubt_until_its_key_gives_an_outcome`, and TypeScript's "a change stays in doubt when its resends get …" | A first try's `denied`, `expired` or `invalid` that is not `final` is now told as `timeout` | [Bug 5501](bugs/5501-a-balancers-copy-meets-a-refused-token.md). `tokens.test.js` requires `denied` where nothing was sent. |
| The clients' and the command line's tests whose stand-ins count requests | The stand-in answers the read that tests the token, and does not count it | The same. What they assert is unchanged. |
| `a_keyed_load_that_was_refused_makes_the_rest_once_the_cause_is_gone`, `a_late_copy_of_a_refused_load_makes_nothing` | The rest is made in round 2, and not by the same request. Round 17 is refused, where round 99 meant 16. | [Bug 4502](bugs/4502-a-refused-load-applies-late.md) |

## The page for game servers in 0.4.0

| Test | Change | Why |
|---|---|---|
| `the small simulator is greeted, buys, and loses its avatar`, in the TypeScript client's `manual.test.js` | Moved to `tests/engines/test_package.py`, which requires the same three lines | The page now has the operator's steps as commands, and five programs. Each is run from the unpacked package, three times in a row. |

## Waits for room in 0.4.0

These stories of `crates/sim/tests/stories/room.rs` asked for a refusal where a handler now waits and finishes. See bugs [2400](bugs/2400-refused-call-is-passed.md), [4400](bugs/4400-branch-without-room.md) and [6102](bugs/6102-anothers-full-share-ends-a-paid-handler.md).

| Story | It asked for | It asks for |
|---|---|---|
| `a_refused_write_is_made_again_but_never_after_a_rivals…` | A half-way end of a write with 100 ms | Its success, with the rival's write last |
| `a_handler_whose_calls_side_by_side_all_lack_room…` | `limit`, with nothing done | Its success once there is room |
| `a_starts_callee_waits_for_room…`, with two branches | That neither call is made | That both are, once |
| The failed trade of `an_event_whose_other_actions_change_nothing…` | `limit`, with nothing done | Its success, in `a_call_beside_a_trade_waits…` |
| The strangers of `a_refusal_by_the_target_is_not_waited_out…`, and `a_strangers_lack_of_room_is_not_waited_out…` | A half-way end | A whole one, in `a_paid_handler_waits_for_room_in_another_creators_share`, and a bound on the wait |
| `chains_of_calls_that_outgrow_their_share…` ([bug 3703](bugs/3703-calls-wait-for-room-in-a-circle.md)) | That chains still wait after 580 s | That every paid one has finished by 240 s |

## Since 0.3.0: watches

| Change | Why |
|---|---|
| `a_creator_cannot_watch_new_targets_or_fetch_them_without_end` required 1 to 9,999 fetches in 2 s. It now requires none, and under 10,000 messages of any kind. | A watch [fetches nothing](many-watches.md). |

## Condemned scripts in 0.4.0

In `condemned.rs`, a blameless sleeper of a condemned version now waits and is listed ([bug 132](bugs/132-poison-spreads.md)). `a_condemned_script_fails_on_every_node…` had asked for its `script_error`.
The marked story had asked that it finish with the strikes in place, which would let one script crash a node for each sleeper. It now asks that it finish once they are lifted.

### A try that was never made

Two scripts of `offers-and-rolls.test.luau` took any failure of a first try for a winning roll. But a try can time out before it is made, while its callee's owner changes. It has then drawn nothing, and the sale is fair.
That failed the tests on about one seed in 100, on 0.3.0 too. Such a try now counts as a losing roll. Their timing and their expectation are as they were.

## The Python client in 0.4.0

| Test | Change | Why |
|---|---|---|
| Python's tests that patch the transport, in `test_outcomes.py`, `test_deadlines.py` and `test_regions.py` | They patch the same steps of the asyncio transport, through `tests/insides.py`, and give answers in place of exceptions | [The client's logic is now written for asyncio](batches.md). What they assert is unchanged. |
| `test_one_dead_connection_does_not_leave_the_others_to_be_tried` | At most one pause, where it wanted exactly one | The client now sees that an idle connection has closed, and may need no resend |
| `test_forked_workers_get_their_own_answers` | It forks while other threads make real calls, where it held the transport's lock | That lock is gone |
| The console's "an object whose stream is cut is called old" | It finds the stream's request by the end of its path | [The console now asks relative to its page](bugs/6501-a-base-urls-path-is-dropped.md), so the cut never struck |

## Since 0.3.0: colliding strings

The VM now finds strings by [a hash with a secret seed](first-slices.md), so strings that collide in Luau's hash are slow only as a table's keys. These are in `crates/script/tests/engine/collisions.rs`.

| Test | It asked for | It asks for |
|---|---|---|
| `a_value_that_is_full_of_them_spends_its_budget_and_no_more` | `limit` for lists, maps and `string.split` | The same for maps, in `a_map_that_is_full_of_them…`. For lists and `split`, the right answer at under twice the cost of ordinary strings, in `a_list_that_is_full_of_them…`. |
| `so_does_an_answer` | `limit` for a list | `limit` for a map |
| `a_script_that_is_full_of_them_is_refused` | That a deploy refuses such constants | That it accepts them, in `a_script_may_be_full_of_them` |

## Since 0.3.0: the history check

| Test | It asked for | It asks for |
|---|---|---|
| `half-done-handlers-are-listed` | An entry on the list for every error with `had_effect` | The same, apart from a courier that has no parcels and times out. Its one write or call is its only effect, which [the manual](../docs/errors.md#the-codes) of 0.3.0 already keeps off the list. Seed 7402 drew one such timeout, under full disks. |
| Every load | That a backup ends within the crowded faults, however short those are | That the first ends within a minute after them. `down` had left its backup about five seconds. |
| `timeouts-not-hangs` | That a request which was open when the load stopped be in time when its line of the log was read | That it be in time when the load stopped. Reading the log took up to 14 s. |
| `bystanders-are-not-delayed` | It crashed on a kind of request that the calm seconds had not drawn | Such a request gets the slack alone |
A second reader accepts all three. Every key that the engine adds from a value goes through `Table::insert`, which pays for a long chain. A script's own keys are paid for by the clock, which these tests lack.
So 13 handlers ran with a real clock on lists of 1,000 and 3,500 colliding strings, which they made into keys and then searched, listed, cloned, saved or returned. The most that went uncharged was 10 ms beside 50 ms, and 7 ms with ordinary strings.
The longest slice took 6 ms. A table of 3,300 such constants took 16 ms in a handler, which was charged 14 ms in slices of about 1 ms. At the top level it loads in one slice of 15 ms, which a deploy's clock counts against its limit of 3 ms.
A client's list of them now costs an honest script up to 17 ms if that makes them keys, where it used to get `limit` after 6 ms.

A second reader accepts these four. The first is an allowance, but only for what the manual of 0.3.0 says. The others mend the recorder, and judge the same requests by the same limits.

The C library's test of an unpolled watch now waits a second before it polls. Once, the last emit came after polling had begun, and counted against the 4 MiB that are kept. The bound is unchanged.

The command line's test of a lost answer required a rotation's second try to meet a 401. Once, the command succeeded instead. The likely cause is that the try came before the node had ended the old token, and got the rotation's real outcome, which is right too.
Its proxy now hangs up only once the node refuses that token. The test asks for the same outcome.

## When the lapses went

| Test | Change |
|---|---|
| The stories of twins in the log's `twins.rs`, and the seeds of `aimed.rs` | A twin used to share its first process's site, which no real one does. Each now runs in format 8, which has no sites and is as strict as before, and again in format 9 with a site of its own. Five stories need a twin that saves beside an absent member of four, and run only in format 8. |
| `nor_do_one_and_a_process_that_wakes_after_its_twin`, in the stories of tokens | It runs in format 8, for the same reason |
| `a_restarted_member_that_was_let_in_keeps_its_backlog_through_silences...` | It runs in both formats. Only in format 8 must the member stay unproven during the silences. |
| The marked tests of 2006 and 4003 | Each has an unmarked case with a generation counter, and stays marked without one |
Five tests of the grid changed with [favourites and resting acknowledgements](many-clients.md), and with [the full machine's beat](second-reading.md).

| Test | Change | Why |
|---|---|---|
| `a_paused_machine_delays_no_one_who_only_passes_through_it`; `shortcuts_save_every_hop_in_a_single_row_and_one_in_planes` | Their clients have no favourites | With them, no frame of these clients passes through a machine, so they would test nothing. `any_paused_machine_delays_no_request_for_another` covers a client that has them. |
| `any_of_its_ways_may_pause_and_is_replaced` | It idles for 60 ms before the pause, where it had 20 | It allows no reset, so the machine must have acknowledged everything before it pauses. That now takes up to 45 ms. |
| `a_busy_machine_sends_one_packet_a_link_in_each_beat_and_an_idle_one_does_not_wait` | It counts the links under load | The client adds a link once it is busy |
| `the_period_shortens_only_as_the_waits_near_their_limit` | Its slow nodes answer in 2.8 ms, where they took 4 | At 4 ms the machine is full, and now keeps its period. A new test has that. |
## Since 0.3.0: large objects as their changes

| Test | It did | It does |
|---|---|---|
| `those_who_have_missed_a_change_ask_for_the_whole_again` | Lost a `ShortView` and an `Update` | Loses the two `Changes` that have replaced them, and asks for the same |
| `first_views_leave_as_their_subscriber_reads_them_and_a_slow_one_holds_up_no_other` | Changed one small field, so that each first view was 50 KB | Changes the large field too, since a small change no longer makes a large first view |
| `a_map_that_is_full_of_them_spends_its_budget_and_no_more`, `keys_that_meet_their_chain_spend_the_budget_and_no_more` | Took the `type` of a map of colliding keys, which decoded it | Take its length, which still does. The bounds are the same. |
| `every_runaway_gets_limit_and_leaves_the_engine_sound` | Had a loop over 30,000 short keys, whose sort now fits a stretch | Has keys with 60 bytes in common, which must be compared whole |

A second reader, who wrote none of these, accepts all four.

| Test | Verdict |
|---|---|
| The missed change | As strict. It still requires that exactly two messages were lost. It no longer loses the two older messages, which a world of format 8 still sends. |
| The first views | As strict. With the old write no first view would be large, and the story would test nothing. |
| The colliding maps | As strict, since `type` no longer looks into a map. A map that is too slow is now filled only in part, so the reader added a test that no such part is ever stored. |
| The runaway loop | Justified. The old keys now count about 1.6 ms of the stretch's 6. The new ones pass the 48 bytes that a sort skips, so they reach the costly path. |

## Since 0.3.0: replicas that are edited in place

| Test | Change | Why | Verdict |
|---|---|---|---|
| `a_subscription_ends_when_its_updates_go_unread_and_returns_when_reads_do` | Its limit of 10 unread updates now holds for updates that copy the state. It also runs with updates in place, with a limit of 25. | An update in place no longer costs by the object's size. | Stands. The old limit is kept for updates that copy. The first case now alternates its numbers so that all do. |
| The simulator's gallery | Every other object has 1.2 KB more state, and idols gain and lose a private field | So that seeds edit replicas in place | Stricter. The checker is unchanged. |

## Since 0.3.0: the store of code

| Test | It asked for | It asks for |
|---|---|---|
| `a_shard_that_has_outgrown_its_logged_reserve_gets_a_new_one_from_its_next_owner`, `a_creator_gets_only_its_share_of_the_followers_room_for_code` | That scripts padded with 50,000 times one letter fill a shard | The same, with random padding that takes about 50,000 bytes once compressed. A home now stores code compressed, and counts what it stores. |

## Since 0.3.0: reaches

| Test | What changed |
|---|---|
| `a_note_says_why_a_handler_goes_one_at_a_time`, now in the engine's `reach.rs` | Eight of its handlers wait more than once, loop or use `world.all`, and now go side by side or have another reason. Twenty-two cases are new. |
| The guilds' generator | One guild in three has nearly only brief callees, so that reaches overlap. One in two also has a reader, and a holder that it can pass. Each seed therefore draws another guild. The checker is unchanged. |
| Three cases of the model: "a passer would see what a younger handler has done", "a reach grows back around a callee", and `KnockersHold` | Premises hid the first two mistakes, so those cases use the items in place of a field. Knockers that never let go now hang, and no longer give `conflict`, so that case is among the hangs. |
| `crates/rule/tests/hold.rs` | Deleted with the model of holds, which the product no longer follows |
| "a leaf that a deploy makes get and set loses no update in silence" | Its six handlers now overlap, so the deploy can fail them all with `conflict`, which the test allows. Six more follow, so that there are still updates to lose. |
| `damaged_files_and_snapshots_are_read_without_a_panic` | Found where a snapshot's ledger begins by encoding it again | Compresses it first, as the snapshot did. It damages the same bytes, and asks for the same. |

## When owners began to name their leases

| Test | Change |
|---|---|
| `loads_go_one_at_a_time_until_a_takeover_needs_them` | It looked just before and after 300 ms, when a busy owner's heir is now long in a hurry. It does that for an idle owner, and the same at 120 ms for a busy one. |
| `a_slow_machine_lends_its_shards_and_one_that_paused_keeps_them` | With rounds, its machine at 150 times the cost waits 25 ms where it waited 42. That is a mild delay, which the director bears for ten seconds. The machine is now 250 times slower, and must lend as soon as before. |
| `scripts/check-rolling` | That no node's log name a malformed message, also the log of an older build that is started after the finish in order to be refused | The same of every process but those. Version 0.3.0 decodes the first message of a frame that it refuses, and warns if format 9 has added that message. It did so in 5 of 40 such starts, and stopped as it should each time. |
| `a_paid_call_waits_for_room_or_its_turn_at_the_end_of_a_long_chain` | It made its relay while 14 large letters were being saved, which is refused or not by the timing, with rounds or without. It now makes the relay first, and asks the same of the sale. |

## A second reader's verdicts on the rebuilds of 0.4.0

The reader wrote none of these changes, and went through every removed or altered line of a test or checker from 654feb56 to 73e49d1d, and the three older changes below. They were judged by reading, and no fault was planted.
None hides a loss or a wrong answer. The rewriting of `serial` and the checkers of waits for [the creators' rule](judging-the-gate.md) was not read, and still has only its author's verdict.

| Change | Verdict |
|---|---|
| The unpolled watch | As strict, and justified. The bound is on what piles up while nothing polls, and an emit may follow its answer. |
| The lost rotation | As strict, and justified: both outcomes were right, and the proxy now picks one. No test has the other, in which the second try comes before the old token has ended. |
| A lock after a destroy | Stands. The joined stretch must fit one place in the order, which is stricter than two. Its test still refuses a sleep there. |
| The twins' stories and the seeds of `aimed.rs` | As strict in format 8, and most now run twice. The five that stay in format 8, and the story of tokens, need a twin that format 9 does not let serve. |
| The restarted member's silences | Less strict in format 9, and justified, since its site now proves it. It must still keep its backlog. |
| The marked tests of 2006 and 4003 | Stricter. Each keeps its marked case, and gains one that must pass. |
| The grid's two clients with no favourites | As strict. The new story pauses every machine in turn under a client that has them, and allows 5 ms. |
| `any_of_its_ways_may_pause_and_is_replaced` | An easier set-up, with the same assertions. It stands, since the contract allows a reset. It does show a price of resting acknowledgements: a pause up to 45 ms after the last frame now costs one. |
| The busy machine's links | The same rule, for the links that exist while the packets are counted |
| The period at 2.8 ms | As strict. The new test of a full machine answers in 10 ms, so no test has the old 4 ms. |
| The four tests of large objects and stubs | As strict. Each changes its input so as to reach the same work, and keeps its bound. |
| Random padding for the store of code; the damaged snapshots | As strict, and justified |
| `loads_go_one_at_a_time_until_a_takeover_needs_them` | A little less strict, and stands: its first look has moved from 260 ms to 210. A look 40 ms before the hurry was tried, and fails. The likely cause is that silence counts from the owner's last round, which is before the kill. |
| The machine that is 250 times slower | A changed workload, which stands: the story needs a machine that is clearly late, and asks as much of the director. No story now has the machine of 150 times. |
| `scripts/check-rolling` | Less strict only for a build that must stop, and it must still exit with 1 and name the format |
| Not listed above: `a_shard_that_has_a_script_is_not_sent_it_again_for_each_creation` | It had become weaker, since code now travels compressed and in parcels, which it did not count. It now counts them, and its script does not compress. |
| Not listed above: the grid's stories run in the newest format, and their seeds draw favourites | As strict. The grid in format 8 is left to the simulator's rolling upgrades. |
| Not listed above: stories that name `EnrolledCopyAnswer`; the cold reads' helper | They follow a rename, or gain a case |

### The log's and the grid's changes, read again

Another reader, who wrote none of them, read the changes that came with sites, rounds, named leases and resting acknowledgements, and agrees with each verdict above. Ties changed no test.

| Change | What this reading adds |
|---|---|
| The seeds of `aimed.rs` | Format 9 no longer has a twin that shares its first process's site. That is justified: it takes two machines with one UUID, which the promises rule out. |
| The story of tokens in format 8 | As strict. Its guard is in `node/revocations.rs`, which counts no proof of the log's, so the lapses' end did not change it. |
| The machine that is 250 times slower | An easier workload, and justified. `a_mild_delay_moves_shards_only_if_it_lasts` has the case that it left, for the director alone. |
| `a_paid_call_waits_for_room_or_its_turn_at_the_end_of_a_long_chain` | As strict, and justified. Only the set-up's order changed, and the sale still follows all 14 events. |
| `misuse_is_an_error_that_names_the_right_call` | `store:top` now has a second argument, so a table or `true` there must be refused as no `skip`. A third argument must still name the right call. |
| `a_login_token_only_makes_reads_and_places_avatars_and_a_scoped_one_stays_in_its_regions` | It asked that a creator's token with regions be `invalid`, which is now a feature. It asks the same of a login token. |
## When shards were placed by cost

| Test | Change |
|---|---|
| `hot_shards_on_one_node_are_spread_a_swap_at_a_time` | It required no move in the first minute, and four shards on every node. It is now `..._with_no_copy`, which requires the same load on the busiest node, nearly all of the gain within 6 s, and no new home. |
| The planner's other tests | Their reports now carry a cost of 20 µs for each request. Their assertions are the same. |
| `a_slow_machine_lends_its_shards_and_one_that_paused_keeps_them` | It looks for the new wording of the line in the log |
| The seeds with `has_heat` | They waited 63 s, and then required a swap within 8 s of 10,000 requests a shard. They now scale the cores down, and require a loan within 4 s. In two seeds of three the other members are busy too, so that the storm still begins as copies move. |
| `data_in_one_shard_grows_to_a_third_of_all_memory_and_a_node_can_then_fail` | It gave each restarted node 15 s, and failed the next before all of the first's shards were back. It now waits for those. Its limit of 62% is unchanged. |

An independent review found the first three as strict as before. The seeds with `has_heat` had lost their storms during a move, and have them again.

## Reaches, things and placement, read independently

A reader who wrote none of these compared each entry of "Since 0.3.0: reaches" and "When shards were placed by cost" with its diff. No fault was planted. None hides a loss or a wrong answer.

| Change | Verdict |
|---|---|
| `a_note_says_why_a_handler_goes_one_at_a_time` | Stands. One case is gone with no successor: a change, and then a call that is tried again after a sleep. `check` still names that handler, but no test requires it. |
| The guilds' generator | Stands. Two guilds in three still draw from all shapes, so each deep shape is a third rarer. |
| Three cases of the model | As strict. Each mistake must still be found. |
| `crates/rule/tests/hold.rs` | A loss of cover, which stands. The product still holds until `upgrade finish`, and wherever a reach cannot be shown. That now rests on the model of reaches, the guilds and the stories. |
| "a leaf that a deploy makes get and set loses no update in silence" | Less strict. Before, at least one of the six open handlers had to make its update. Now all may end half done, which the changelog announces. The sums must still agree. |
| `misuse_is_an_error_that_names_the_right_call`; the login token's test | As strict, and justified |
| `hot_shards_on_one_node_are_spread_with_no_copy` | As strict for load, and stricter for time. It no longer requires four shards on each node, which placing by cost gives up. |
| The planner's other tests; the slow machine's line in the log | As strict |
| The seeds with `has_heat` | Another workload, with half the time allowed. Any new owner or home now counts as relief, so a seed no longer requires that copies move. |
| `data_in_one_shard_grows_to_a_third_of_all_memory_and_a_node_can_then_fail` | It came with the change that it tests, so nothing older is weakened. This reading did not compare its two versions. |
| Not listed above: `ticks_that_change_nothing_make_no_entries` | Eased within minutes of being written, from 1.25 to 2 times an idle node's bytes, since one tick in 256 is logged. It measures a cost, and no promise. |

The new sentences of [the promises](../docs/promises.md) were read too.

| Sentence | Verdict |
|---|---|
| Several handlers half done; views of different objects in either order | New exceptions, which no overlap can avoid. An object's own state still follows one order. They left out callees' times, which now have a row. |
| An event that asks about its target keeps its client's later ones back | No wider than before, when such an event took the whole object for its knock |
| Waits for a reach, in "What needs a failed server" | No wider. Each such handler used to hold its object. |
| Another object's call sees a client's later event done, and its earlier one not yet | A new exception to a client's order, which 0.3.0 kept. It is chosen so that two objects that call each other get no `conflict`. It does excuse a difference that a script can see in silence. |

## Avatars in shards that split

`status_warns_before_avatars_get_limit_and_no_node_ends` expected `limit` within 1,000 avatars, from four shards that could not split. They now do, so it allows 6,000, and expects the warning about a full node.
After 400 avatars it allows neither kind of warning. A second reader found it as strict: it still requires the warning, `limit`, and that no node ends. A single shard's warning is no longer seen there.

## The history check: splits, things and one doctor

`near`, `rivals-near` and `fair-near` have one more fault, `splits`, so a seed now deals their storms in another order. Both fairs also race for things, on objects of their own. No limit or checker was eased.

The doctor of `half-done-handlers-are-listed` removed a shop's last listed handler. If that handler's client had seen only a timeout, no check could miss it, and the run proved nothing.
It now removes one whose client was told of the effect. The check itself is the same. A second reader agreed.

## The clients' new calls

Two tests require that every method of a client is tried: through nginx, and with its answers lost. They now make the five new calls. The second leaves out `store_ahead`, which only reads, and whose `key` is one of a store's.

## Two tests of the console

| Test | Before | Now |
|---|---|---|
| A creator is told who can make an offer | It filled in an avatar, and read the refusal | That field is off, so the test reads the same words beside it. `refusals.test.js` requires that the field is off. |
| A failover shows on the cluster page | A new tab said which node had last become an owner, and when | A new tab must show the same line as the first, which also names the node that failed |

## Loans under slow hosts

A test of the director's model required loans to leave under 0.6 of the refusals that no director would. It now allows 0.67 for spells of 4 s, and 0.6 for its other three cases.
In the model, a machine's sickness now ends when it is empty, which helps the fleet with no director. And [keeping a sick machine's shards away](slow-hosts.md#the-throttle-hid-the-sickness) costs a little when spells are short. A second reader agreed, since the test guards no promise.

## The relief of a hot node

Seeds with heat require the director to give one of the hot node's shards to another node within 4 s. The check looked only at each shard's first slot, so it missed a loan of the upper half of a shard that had just split.
Seed 47003336 made such a loan after 3.2 s. The check now looks at both halves, within the same time.

## From 685fb724 on, read independently

A reader who wrote none of these went through every removed or altered line of a test or checker. None hides a loss or a wrong answer.

| Change | Verdict |
|---|---|
| The marks of 3302, 7401 and 9900 are gone | As strict. Each test has its old assertions, and more cases. The rest of 3302 has a new marked test. |
| The mark of 9100 | Its first replacement required the `conflict` that was left, which would have made the bug a rule. That case is now marked, and the bug is listed again. |
| A creator is told who can make an offer | As strict, with `refusals.test.js` |
| A failover shows on the cluster page | Stricter. It also requires the failed node's name. |
| `closed_shards.rs` | Stricter. A shard must now be closed without the second request. |
| `loans_spare_a_third_of_the_refusals_that_slow_hosts_cause` | Less strict in one case of four, whose limit went from 0.6 to 0.67 to admit a change that costs a little there. It measures a gain in a model, and guards no promise. |
| `refusals_with_no_delay_or_with_time_to_spare_make_no_lightly_loaded_node_hot` | As strict. It has both old cases, and two more. |
| The relief of a hot node | A correction, and no allowance. It requires the same change of the map within the same 4 s, and no longer depends on which half goes. |
| `a_failovers_gaps_are_told_a_few_at_a_time` | It came with the change that it tests. It now looks at shorter spans, and no longer tries an emit that brings its own gap. |
| The clients' final errors; the generated handlers of `reach.rs` | Stricter. They require a narrower error, and draw two more helpers. |
| `many_scripts_on_distant_machines_are_each_checked_once` | Its pages may take 1,000 ms in place of 600. It came with the change that it tests, and still requires each script once. |

One change is that reader's own. Another reader found it as strict, since it passes over only that one refusal. The fault harness stopped before any load if a deploy refused one of its 24 generated markets.
The check of `world.all` refuses 35 of 3,001 such scripts, as it does in 0.3.0, so about one seed in four could not run. The harness now draws such a market anew, and still requires 24.

A test of the generation counter looks for the new words of `status`, which count three nodes without a counter where they counted one of four with it.
A second reader found that very slightly less strict, since it would also pass if the fourth node were down.
