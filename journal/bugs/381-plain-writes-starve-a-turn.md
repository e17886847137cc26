# Bug 381: plain writes can keep a turn from ending

**Fixed.** A draft now takes the gate after two setbacks, which keeps out plain writes that clash. See [drafts](../drafts.md). The rest of this page is from before that. No answer is wrong, and 62b93f0 does the same. The interface's rules leave no full fix.

## How it showed

A handler reads a field of its object, and then makes fresh reads of others. While plain writes change that field more often than the turn lasts, it never ends, and its caller gets `timeout`.
[The checks of the promises](../runs/promise-checks.md) found it behind [bug 175](175-hot-objects-time-out-when-far-apart.md), which had doubled such turns.

A trade whose amount comes from that field fares the same, since each run makes another trade. A handler with no caller and no effect raises `conflict` after 1,000 runs.
One that has had an effect goes on trying, and keeps its claim.

## Cause

Three rules meet. A turn counts as if it ran at its end, so a change of the field outdates it. A fresh read that follows a read of the object must be as new as that, so the next
run asks again. And plain writes never wait for claims, so the claim that a starved turn takes stops only events.

## What was weighed

| Way | Why not |
|---|---|
| Plain writes wait for that claim | They would wait for the owners that the turn reads, which breaks promise 5. |
| Keep the earlier run's fresh reads | The turn could see a write to its object, and miss a change that was acknowledged elsewhere before that write was sent. |
| Ask for all the fresh reads at once in the next run | A later read could be older than an earlier one. One round trip could still be too long. |
| Let the turn count from before the write | The write is already acknowledged, and others have seen it without the turn's changes. |
| End a starved turn at its read, as after an effect | A later failure would leave its changes, and a write could land inside it. |
| Plain writes wait for that claim, but for 25 ms at most | It would serve turns that are shorter than that, and no others. Each write to the field would pay it while a read's owner is down. It is the one way left, and was not tried. |
| Take no claim once a plain write has passed it | Events would not wait for that run, but they would outdate the turn too. |

A handler that makes its fresh reads first is not affected, unless one of them follows a read of another busy object and a trade comes later: see [bug 516](516-a-second-run-sees-half-a-transfer.md).

## Test

`crates/cli/tests/bugs/drafts-beside-plain-writes.test.luau`. Its last test is marked as expected to fail, as is that of `deadlines-across-reruns.test.luau`.
