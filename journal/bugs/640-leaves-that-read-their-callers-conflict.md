# Bug 640: leaves that read their callers by a stored id meet in a circle

**Open.** Two objects each count and then call the other's leaf, which reads its caller by an id from its state. One call raises `conflict` after its caller's count, though neither caller has waited before. 7cc21189 served both. An independent try of creators' scripts found it.

**Cause,** read from the code and not traced. The search for leaves knows a read of the caller only by `event.from`, so both callers let go. A read waits for its own object's letters to the object that it reads, since it would otherwise see the count without the call.
So each leaf waits for the other's receipt. Both counts stand, and the only way to part that circle is to refuse a letter.

**Ways out,** neither built. To waive the read's wait would give a view that no order of whole handlers explains. To count no reading handler as a leaf would make all their callers hold their objects for a round trip.

**Workaround.** Read `event.from`. The callee is then no leaf, and its callers knock first.

**Test.** `crates/cli/tests/bugs/conflicts-at-the-gate.test.luau`, marked.
