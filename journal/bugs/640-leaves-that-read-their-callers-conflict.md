# Bug 640: leaves that read their callers by a stored id meet in a circle

**Fixed.** Two objects each count and then call the other's leaf, which reads its caller by an id from its state. One call raises `conflict` after its caller's count, though neither caller has waited before. 7cc21189 served both. An independent try of creators' scripts found it.

**Cause.** The search for leaves knows a read of the caller only by `event.from`, so both callers let go. A read waits for its own object's letters to the object that it reads, since it would otherwise see the count without the call.
So each leaf waits for the other's receipt. Both counts stand, and the only way to part that circle is to refuse a letter.

**Fix.** A caller that has only read can start again, so any leaf will do for it. For any other, a handler that reads is a leaf only if no handler of its script writes, calls or trades. Its object then has no letter for the read to wait for. Otherwise its callers hold, and knock first.
The model showed that the caller's id is beside the point: three leaves in a ring, each reading the next, met in the same circle.

| Not chosen | Why |
|---|---|
| Waive the read's wait in a circle | It gives a view that no order of whole handlers explains, and no one is told |
| Count no reading handler as a leaf | Simplest, but the callers of a price list that only reads and answers would go one at a time too |
| The same rule for readers | Built first. Eight readers' calls that had overlapped went one at a time, for no gain |
| Let a callee's owner learn which leaves read their callers | The first circle still fails, and so does the ring |

**Cost.** Handlers that make a change and then call a reading handler of a mixed script go one at a time. The changelog has the step.

**Test.** `crates/cli/tests/bugs/conflicts-at-the-gate.test.luau`, and the model's mistake `LeafAwaitsLetters`.
