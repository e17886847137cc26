# Bug 120: a client's later request passed its "count, call, return"

It came with [the gate](19-call-back-oversells.md). Independent records showed it around faults, and one was traced. A relay's new owner had heard from no callee, so its first caller
took the gate after 100 ms of silence, and eleven events joined the line. Two that came as the holder ended needed no gate, and passed them all.

| Cause | Fix |
|---|---|
| Only turns that would take the gate kept to the line's order | An event keeps its place if it waits only for the gate, or for holders with nothing left to do. Those are the waits that 62b93f0 did not have. Its client's later events wait behind it if they clash with it. |
| Its avatar's later events waited in a line of their own, and others passed them | They join the object's line behind it |
| Callers that had guessed each took the gate in turn, so the line refused newcomers | A late answer replaces the guess |
| With no fault, a plain read or write passed an event that was asking its callee | It stands in the same row. A delete, burn or change of script also holds back the events after it. |

The first try gave such an event the place of its arrival in the object's line. The simulator's check of that line failed 50 of 200 seeds, since it passed other clients' waiters. It now joins at the end.

## What is not as on 62b93f0

While a holder waits for a failed callee, plain requests and events that clash with no waiter still pass the line, as they pass any event that waits for a claim. Holding them
would make them need the failed node, against promise 5. Without the gate, a callee that calls back would oversell again.

## Tests and cost

`crates/cli/tests/bugs/order-of-a-clients-events.test.luau`. Before the fix, all of its cases on order failed, and 62b93f0 passed them.

A client's plain requests now wait for its question too: a round trip, or 100 ms at most ([bug 380](380-question-delays-its-client.md)). An event that clashes with a waiter that keeps its place needs whatever that one needs.
A claim with the gate notes whether its holder has work left, in a field that it already had.

**Independent review.** A reading of the rows and of the kept places found no way to pass one. The guess that ends a question refused calls back, which is [bug 301](301-wrong-guess-refuses-a-call-back.md).
