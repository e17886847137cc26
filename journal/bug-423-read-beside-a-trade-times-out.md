# Bug 423: one rival makes a fresh read beside a trade time out

**Open.** It is what is left of [bug 400](bug-400-one-rival-times-out-a-read.md), and no release has it.

**How it shows.** A handler reads a field, and then trades and makes a fresh read in two branches of `world.all`. The read has a timeout of 1 s and a round trip of 600 ms.
One write to the field makes it raise `timeout`. 62b93f0 finishes it.

**Cause.** In a turn that trades, a read that is asked anew keeps its first deadline (`read`, in `owner/turn.rs`). That is the fix of [bug 339](bug-339-fresh-read-outlives-its-deadline.md).

**Fix.** None has been tried. Giving the read all its time again would bring back bug 339.

**Test.** `crates/cli/tests/bugs/423-read-beside-a-trade.test.luau`.
