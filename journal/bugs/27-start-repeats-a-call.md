# Bug 27: a failed `_init` or `_upgrade` applied one write or call twice

It showed in three ways. A write timed out under `pcall`, the next turn failed, and each try sent the write anew. Two writes had
timed out when a backup was taken, and one applied again in the restored world. And a callee paid and then failed, and paid again at each try.

**Cause.** A retry made every failed call again, unless its wait looked like a timeout: the right code, a letter, and a deadline in
the past. A caught timeout had closed the letter, a restore moves deadlines, and a receipt did not say whether its handler had had an effect.

**Fix.** The default is turned round: a write or call is made again only if it is known to have done nothing (`owner/stalls.rs`).

- A start's letter stays open until it has a receipt, or until the turn that heard of its timeout is saved. A retry waits for that letter.
- A call whose handler had an effect and failed has a receipt of its own, `Reply::FailedAfterEffect`. Scripts see the same error as before.
  The start's wait is logged with the letter `SPENT`, and each try gets that error.
- A call back runs inside the start that caused it (`owner/init.rs`). It used to wait for the start, which waited for it, so every try failed after the callee had paid.

**What cannot be had.** The pet whose registry paid it and then failed neither starts nor is paid twice. To start it would take
the registry's answer, and only a second run of the registry could give one. The error names the two ways out: code that catches it, and `set-script --init`.
So a registry that only meets an outage does not fail, and waits: see [bug 60](60-start-never-succeeds.md).

**Tests.** `crates/cli/tests/bugs/starts-repeat-nothing.test.luau`, and the first two stories of `crates/sim/tests/stories/repeats.rs`.

**Cost.** One new variant of a stored outcome, in logs, snapshots and backups. A start whose callee failed after an effect now needs its creator.
A start that an earlier release left stalled has no mark, so it makes its failed call once more, unless the error was `partial`.

**Independent review.** 588 runs of 14 styles of `_init`, under cuts and crashes at varied times, applied nothing twice.
