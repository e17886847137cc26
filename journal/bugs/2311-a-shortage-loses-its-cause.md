# Bug 2311: a paid handler ended half-way if its callee was refused for room in turn

**Fixed.** A tester of the core found two ways.

**How it showed.** A shop took a coin and called a clerk, whose own call a full shard refused. Or its callee's `_upgrade` had no room. The shop got `limit`, and did not wait.

**Cause.** A handler waits only for an error that names whose room is short. The clerk had no effect, so its shard removed that cause. A failed start passed on only its error's code.

**Fix.** Both keep the cause. A callee with no effect still fails at once, and its caller waits.

**Tests.** `a_refusal_is_waited_out_though_it_comes_through_a_callee` and the next, in `stories/room.rs`. The fix costs nothing.
