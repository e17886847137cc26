# Bug 641: buyers' trades refuse a holder's destroy

**Open.** A handler pays out, calls another object and then calls `world.destroy`. If buyers keep coming, that can raise `conflict` after the payment. The object stays, and no item is lost. 7cc21189 served it. An independent try of creators' scripts found it.

**Cause,** read from the code and not traced. A destroy is refused while any trade has reserved its object's items. It first drops the votes of those who stand in the line, since they have had no effect. But a draft that still waits for its vote is paused, and in no line.

**Way out,** not built. Undo those drafts too. That needs a way to find an object's paused drafts and to wake one whose trade was withdrawn, and it was found too near a release to be checked.

**Workaround.** Catch the error, and destroy from a timer.

**Test.** `crates/cli/tests/bugs/conflicts-at-the-gate.test.luau`, marked.
