# Bug 641: buyers' trades refuse a holder's destroy

**Fixed.** A handler pays out, calls another object and then calls `world.destroy`. If buyers keep coming, that can raise `conflict` after the payment. The object stays, and no item is lost. 7cc21189 served it. An independent try of creators' scripts found it.

**Cause.** A destroy is refused while any trade has reserved its object's items. It first drops the votes of those who stand in the line, since they have had no effect. But a draft that still waits for its vote is paused, and in no line.

**Fix.** A destroy has the trades of all its object's drafts lapse, wherever they wait. A trade that has lapsed reserves nothing, and asks again within milliseconds. It then finds its object gone, or goes on if the destroy did not stand.

**Test.** `crates/cli/tests/bugs/conflicts-at-the-gate.test.luau`.
