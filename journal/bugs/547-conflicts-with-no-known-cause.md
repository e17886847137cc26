# Bug 547: two conflicts with no cause that the checkers know

Found by a sweep of seeds, on 84252f0a. Each is what is left of an older bug, so this number is closed and nothing was fixed under it. No checker excuses those bugs. Both seeds fail on that build, and a later build's timing may hide them.

| Seed | What happened | Bug |
|---|---|---|
| 16025561 | Handler 516 called its own object. The callee changed `diary` and waited for the lock `till`. The lock's holder passed the gate, traded coins, and then waited for `diary`. After the call's timeout, 516 traded coins too, and failed with "two handlers each need what the other has". | [422](422-lock-and-gate-wait-for-each-other.md#what-is-left) |
| 16204716 | Run 1051 changed `seats`, called the other shop and let go to part a circle. Calls that it let in changed `seats`. Its own callee then called back to change `seats`, which fitted neither before nor after them. | [173](173-conflict-after-letting-go.md#what-no-fix-can-serve) |

Seed 30011541 is like the first, but there the lock's holder needed an item that the caller itself had traded.

**How they were traced.** By printing every ruling on the object's turns, with its uses and blockers. The latest changes to the rules for circles were suspected, and play no part.

**Tests.** Two marked cases in `locks-in-calls-back.test.luau`, and the last of `circles-with-no-order.test.luau`, replace the pinned seeds.
