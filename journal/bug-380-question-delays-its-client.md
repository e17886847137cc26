# Bug 380: a question to a failed callee delays its client's later requests

**Open.** An independent review of changed tests found it. A client's next call to a healthy object takes 54 to 104 ms, where 62b93f0 took 3 or 4.

**Cause.** A "count, call, return" first asks its callee whether it can call back, with its turn undone ([bug 19](bug-19-call-back-oversells.md)). Its client's later requests to the object stand behind it
([bug 120](bug-120-a-callers-place-is-lost.md)), until it gives up asking after 100 ms, or three round trips if that is longer. Only the callee's node knows the answer, so each way to save that time brings back a wrong answer:

| Way | What it costs |
|---|---|
| Let the later requests pass | The client's order, which is bug 120 |
| Take the gate at once | Clashing events wait for the whole timeout, which is a longer delay |
| Go at once by what callees of that name have said | With no fault, a callee of another script gets `conflict` for its call back, after the caller's effect |
| Give up after under 50 ms | The same wherever a round trip takes that long, as it nearly does with 40 ms between nodes |

These were reasoned, and not built. The delay is the lesser bug. Remembering each callee's own answer would spare those that have been called before, but would be wrong after a deploy.

An independent second try found no fix either. The caller's node cannot tell a failed callee from a slow one that will call back and use the field that both events change. If the later event ends before the callee is heard,
it has either passed the earlier one, or come between that and its call back. So within the time that the callee is silent, one of order, atomicity and promptness must go.
The 100 ms buy the first two for any callee that answers within them. What a wrong guess costs after that is [bug 301](bug-301-wrong-guess-refuses-a-call-back.md).

**Test.** `crates/cli/tests/bugs/380-question.test.luau` has the old bound of 50 ms, marked, and holds the wait to its 100 ms.
