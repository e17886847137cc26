# Bug 60: an `_init` or `_upgrade` never succeeded after its fault had healed, or could not be given up

**Fixed.** A start [sits out an outage](../removals-and-starts.md), also under `pcall`. That a stranger's callee does not, and that any may give up, is now the rule.

The rest of this page is of 7cc21189. A start that catches an outage's error, then waits for another object, and then raises the error still fails until its creator acts.
So does one whose callee has given up, is another creator's or has been turned away by a claim, and so do two shapes that only sleep.

| How it showed | Cause | Fix |
|---|---|---|
| A callee answered `timeout`, and was never called again | That was taken for the call's own timeout, so each try waited for the same receipt | A wait knows whether it has had its receipt: see [bug 27](27-start-repeats-a-call.md) |
| One plain write during `_upgrade` closed the object | Each try replayed the old read, and raised `conflict` | After a `conflict` the start is replayed with today's values for the fields that it has only read. If it makes the same calls and changes, it goes on with those (`owner/stalls.rs`) |
| `set-script --init` said "try again when they end" for ever | It counted handlers that were themselves waiting for the upgrade | It counts only those that have had an effect (`owner/rescript.rs`) |
| After a `set-script --init`, an earlier handler never finished | It waited for the claim of an `_init` that had stalled | A stalled start gives up its claim if other handlers are there |
| It caught an outage's error, slept and raised it again, at every try | The error was saved with the turn that slept | Before that turn counts, the start is run on through its sleeps on a host that does nothing. If it would fail, the turn fails now (`owner/forecast.rs`) |
| Its callee paid and then timed out. Since the fix of bug 27 it could not be called again | The callee had ended, and only a second run could give an answer | A call says that a start of the same creator waits for it. Its handler then stalls in an outage as a start does, and tries its own failed call again (`owner/respites.rs`) |

Holding plain writes back would not have covered a sleep or a stall, during which they must pass. Starting again would have repeated calls.
A start that has acted on the old value, or has listed the whole state, keeps its `conflict`.

Going back to before saved turns was the first design for the caught error. In `ok, why = pcall(call); amount *= 100; world.sleep(1); assert(ok, why)` that
multiplies twice. Not saving the turn needs no way back, and a wrong forecast can only delay a start until the fault has healed.

**What is left, and why no fix is sound in general.**

```luau
local worked, why = pcall(world.write, "bank:vault", { add = { pets = 1 } })
world.write("town:till", { add = { fees = if worked then 10 else 5 } })
assert(worked, why)
```

Once the till has taken 5, every run that succeeds writes to it again, which repeats an effect. Holding that write back would need its answer, since the same
lines followed by `assert(worked or fee_was_taken)` are a fallback that must work in the outage. A forecast could go on through reads, or try both outcomes of a
write, and that has not been built.

A forecast that has used the state, a store, the clock or a random number counts only if it ends in the outage's own code, since a write during the sleep could change
any other ending. A callee with no earlier effect has no forecast ([bug 330](330-forecast-answers-for-a-callee.md)), and another creator's does not wait ([bug 332](332-strangers-start-holds-a-shop.md)).

A callee that gets `conflict` after an effect fails, also if the claim in its way was kept by an outage. Sitting that out would keep its own claim, and `conflict` is what
breaks a circle of claims. Nor does a callee wait whose call was made by 62b93f0 or earlier, since such a call does not say that it is a start's.

A callee gives up after a day, or after ten minutes if it keeps another handler waiting, since two of them could be waiting for each other. One that fails in its
own code after an effect has met no fault that could heal. Neither can be called again, as [bug 27](27-start-repeats-a-call.md) explains. A deploy or `set-script --init` ends all of these.

**A further try.** A build let every forecast that ends in a failure count, also one that had used the state. That mended the start which sleeps, uses its state and raises an error of its own.
But a start that catches the error and waits for a plain write to help it no longer began in the outage, which a test holds it to. The two differ only in whether that write comes, so the change was dropped.
No small fix is left. The other five marked cases need an effect to be repeated or taken back, or a claim to be kept without bound.

**Tests.** `crates/cli/tests/bugs/starts-recover.test.luau`, where each of these six cases is marked, and two on starts in the stories' `channels.rs`.

**Cost.** A start's callee keeps its claim and locks through an outage, so its rivals can time out for ten minutes, where it used to end half-way after two seconds.
A start that catches its call's error now gets `timeout` from such a callee. A turn that catches an outage's error and sleeps runs twice, and if it is found to
fail, its sends and changes are dropped. A start's calls carry one more entry among their claims.

**Independent review.** Of the first four rows, ten runs of a plain write during five styles of `_upgrade`, with crashes, repeated no call and lost no write.
A review of the last two rows found bugs [330](330-forecast-answers-for-a-callee.md), [331](331-stalled-callee-loses-its-offer.md) and [332](332-strangers-start-holds-a-shop.md).
It then ran 882 generated starts, with callees three deep, offers, branches, locks and calls back, under cuts, crashes and slow links. None applied anything twice. Two stayed closed: one by
[bug 335](335-late-call-back-never-reaches-a-start.md), and one by the `conflict` above. A waiting callee also came through splits, failovers and its own deletion.
Of eight styles of `_init` that 62b93f0 left unfinished in an outage, seven started after an upgrade of the nodes, with each effect once. The eighth had a callee from before it.
That is no regression. In 40 such cases on 62b93f0 alone, five stayed closed, and the other 35 started only by calling again, so that the callee paid two to four times, which is bug 27.
