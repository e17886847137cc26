# Removals, starts and upgrades behind the gate

Under the old claims these had mechanisms of their own: a search of the code after `world.destroy`, a list of waiting deletes, a dry run of failing starts, two backoffs, and a timer
for upgrades. Six known bugs lay in them. With a gate, most of that is one sentence: they stand in the object's line.

## `world.destroy`

The object went at the end of the turn, so a handler that used it after a further wait ended half-way ([bug 523](bugs/523-removal-cuts-a-handler-in-half.md)).

| Option | Judgement |
|---|---|
| Remove it, and give the handler a private copy | A store of a million keys cannot be copied, and a backup has no place for a handler with no object |
| Rename it to a hidden id | The id is a key in gates, locks, lanes and letters |
| Treat the destroy as done only when the handler ends | Items could arrive meanwhile, and rivals would wait for a foregone `not_found` ([bug 581](bugs/581-lock-waiter-outlives-its-object.md)) |
| **Keep it in the ledger, closed, until its first holder leaves the gate** | One flag in that holder's progress, which takeovers and backups already carry |

Changes and trades get `not_found` at once, since the closing cannot be undone. Reads still see the object, as they see any holder's, so no reader sees it come back. Its id is taken until it goes.
Marking the first holder, and not the destroyer, lets a caller finish after its call back has destroyed the object.

A sleep that lets others in still ends the handler. Letting it run on was tempting, but a released loop may rely on that ending: `if dead then pay(); world.destroy() end; world.sleep(1000)` would pay again.
So a handler with no effect yet and anything left to do is refused there, any other gets `not_found` with `had_effect`, and `hold = true` goes on.

Orphans remain for two cases: a handler that has let go with nothing left to use, and one that 7cc21189 left suspended after its destroy.

## Deletes

A delete is a write of the whole object, in the line. Handlers that keep coming can no longer keep it out, so it need not cut them. After half of its time it gets `conflict`, which says more than `timeout` would.
One way to force it stays, for a handler that runs away: a delete passes a holder that has turned one down a minute before. That memory is now a field of the holder.

The first build shortened the delete's deadline to get that alarm. A forced delete was then let in just as it looked overdue, and got `timeout`.

## Starts

A saved turn never runs again, so a start that caught an outage's error, saved it and raised it later failed for ever ([bug 60](bugs/60-start-never-succeeds.md)). The forecast ran it on through its sleeps to see whether it
would fail. That could not see past a call, and had bugs of its own.

Now such a turn does not count at all, unless the call named a `timeout_ms`. It fails even under `pcall`, and is tried again as an uncaught error always was. The engine tells the host of each error from an untimed call,
so one check at the end of a turn covers late answers, refusals on the spot and branches alike.

| Option | Judgement |
|---|---|
| Give a start's waits no deadline | Events behind it would only time out, with no word of the cause. A refused call needs making again in any case |
| Take a timeout of 2,000 ms for "not named" | A creator who spells out the default would not get the error |
| **Fail the turn** | Chosen. Events get the start's error, and the log has a line for each try |

The cost: a start that falls back on a default in an outage must now name a timeout. Four of bug 60's six marked cases pass. The other two are the rule: another creator's callee does not wait, and any callee gives up
after ten minutes if it keeps others waiting. Both are then on their objects' lists, and the start says what to do.

A start's callee and a handler that waits for room had a backoff each, with two tests of who is kept waiting. They share `running/backoff.rs`. A callee used to give up after a day even if no one waited, which helped no one.

The pause had no jitter, so 120 handlers that waited for an outbox came back in one step, and five fitted each time. The slowest took 4.8 to 20 s of virtual time in the story's runs, and one run
passed its client's deadline. With each pause drawn from its second half, and no other change, the slowest takes 1.3 to 1.6 s, of which a second is its sleep.

Starts keep their timer, since it is logged and each event brings it forward. Sends keep theirs, since they have no handler between tries.

## Upgrades

Events waited 100 ms for an older handler, and then ran on the old code ([bug 86](bugs/86-upgrade-spreads-a-pause.md)). That was a guess at whether a server had failed. They now wait behind the upgrade as behind any holder,
and the old code serves them only when one would time out.

Not waiting at all was considered. It would answer at once in an outage, but a busy object would then give a few events to its old code after every deploy, with arguments meant for the new. Waiting costs only time.

What is left of [61](bugs/61-upgrade-never-comes.md) and [311](bugs/311-upgrade-holds-events-for-a-failed-server.md) follows from "no old code on new state", and is stated as a rule.

## Checking

The model does not cover these rules. `stories/lifetimes.rs` makes, upgrades, destroys and deletes one id under rivals, calls back, cuts, crashes and restores. It checks that no payment is cut, no start writes twice or sees an outage,
no send is lost, no code meets another version's state, and nothing is left waiting.

800 seeds passed. It failed in each of three builds with planted mistakes, which included a destroy that removes at once, a delete that skips the line, and a start that sees outages. On real processes, a handler that 7cc21189 had left after its destroy
made its remaining calls once, and a stalled `_init` finished. No fixture holds such a destroyer.
