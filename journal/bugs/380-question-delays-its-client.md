# Bug 380: a question to a failed callee delays its client's later requests

**Fixed for a callee that is a leaf, while any member of its shard can be reached.** Four tries, below, took it that only the owner knows the answer. Every member has it on disk.

**Fix.** A caller that keeps others back also asks the other members, after 50 ms. One whose owner has been silent for 160 ms loads the shard, and says from its copy that the callee is a leaf.
The caller's turn then stands, in its place, and its letter waits for the failover alone. After 2 s with no owner the members say that the shard is down, and the call raises `refused` with nothing done.
Before, each node had to find that out by itself, and the call raised `timeout` ahead of its time.

**What is left** is the wait that order forces, for 2 s at most. With the whole shard out of reach, nothing tells a cut from a slow line to a callee that calls back.
A callee that is no leaf has its caller hold the object, so the later events cannot come after it until it has been answered. The model's test `each_way_past_a_question_to_a_silent_callee_costs_a_right_answer` shows what each way out would cost.
A large shard loads no sooner than its failover ends.

**Cost.** Two new words on the wire, so the fix begins at `upgrade finish`. Up to three members load a shard where one did. If the outage outlasts the call's timeout, a caller that went ahead in the first 2 s gets `timeout` after its changes, as one does whose callee was called lately.

**Tests.** `stories/outages.rs`, and the input `promises/call-to-a-dead-shard-delays-the-next-event`.

The input then still failed in about one run of ten, for [another cause](11428-two-paused-machines-stall-a-client.md).
All slow runs whose links were looked at had both. With the first link forced to one of them, the input's control, which calls no failed shard, was slow in 4 runs of 20.
A sweep of 60 moments for the pause found no wait over 151 ms in the simulator.

**The story's bound** was first 180 ms, and failed at 180. A trace shows 160 ms of silence from the last heartbeat, 20 ms more that members grant a node which has just started, and 5 ms for the load and the commit.
That grant varies, and 1 to 3 moments of 40 take 201 or 202 ms. The story keeps 200 ms for its own moment. A second run, on a cluster that has settled, has the first bound, and took 165 ms at most.

## The earlier tries

An independent review of changed tests found it. A client's next call to a healthy object waits until the failed callee has a new owner, or until the first call's timeout. On 62b93f0 it took 3 or 4 ms.

**Cause.** A "count, call, return" first asks its callee whether it can call back, with its turn undone ([bug 19](19-call-back-oversells.md)). Its client's later requests to the object stand behind it
([bug 120](120-a-callers-place-is-lost.md)), until it hears. Only the callee's node knows the answer, so each way to save that time brings back a wrong answer:

| Way | What it costs |
|---|---|
| Let the later requests pass | The client's order, which is bug 120 |
| Take the gate, at once or after 100 ms | Every sender's clashing events wait for the callee, and the client's plain requests pass those that stand in the line |
| Go by what callees of that name have said, at once or after 100 ms | A callee of another script gets `conflict` for its call back, after the caller's effect. That was [bug 301](301-wrong-guess-refuses-a-call-back.md). |

The first was reasoned, and the others built. The delay is the lesser bug. Remembering each callee's own answer would spare those that have been called before, but would be wrong after a deploy.

An independent second try found no fix either. The caller's node cannot tell a failed callee from a slow one that will call back and use the field that both events change. If the later event ends before the callee is heard,
it has either passed the earlier one, or come between that and its call back. So within the time that the callee is silent, one of order, atomicity and promptness must go.

That argument leaves out later events which share no field with the earlier one. A third try let later requests pass, and gave it only such events. Each kind then got a wrong answer, which 62b93f0 does not give:

| The later event | What was seen |
|---|---|
| Sets another field | Its change was answered and read without the earlier one's |
| Only sends | The pair's sends arrived in the wrong order |
| Only calls | The callee got the two calls in the wrong order |
| Only reads another object | It did not find an object that the earlier event spawns |

The earlier turn has been undone, so nothing that it did is there yet, and its next run may do other things than its first. That leaves no event that is safe to let pass.
Nor would passing mend the history check or five of the seven marked cases, whose later events change the same field as the earlier one. The history check also requires their order.

Remembering a callee's answer, and using it only once the callee has been silent for 100 ms, was weighed again and not built. It would refuse a call back after a debit whenever a deploy had come since.

With [the gate](../gate.md), other avatars' events pass a question after 250 ms, and at once if its shard is known to be overdue. Events for no avatar still wait, since they keep their order.

A fourth try put questions into [the model](../model-of-the-rule.md), and gave it each simpler rule. The caller cannot tell two silent callees apart, so one rule must suit a leaf and a callee that calls back.

| Rule | The next event is answered while the callee is cut off | What the model finds |
|---|---|---|
| It waits, as today | No | Nothing wrong |
| It passes the question, as it would a read | Yes | The client's two events change places |
| No one asks, and a callee that is no leaf is refused | Yes | `conflict`, after the caller's change |
| No one asks, and any callee runs | Yes | The call back finds the next event's change |

A creator can avoid the wait: a call with `{ hold = false }` asks nothing, and keeps its place.

**Test.** `crates/cli/tests/bugs/questions-to-a-failed-callee.test.luau` has the bounds, and the cases of the table. `order-of-a-clients-events.test.luau` has the marked case.
