# Bug 303: a view of `self` hid a lost update

Found by a sweep of seeds. Three each lost an update across a sleep or a call back, with no error. All three came from counting a view of `self` as a look at every field ([bug 26](26-lost-updates.md)).

| Seed | The handler | Cause | Now |
|---|---|---|---|
| 11023966 | Read `n`, slept, and set `n` from another field of a view | The write was made from the view, which passed for a second look at `n`. Release 62b93f0 refused this write | A look at all fields counts only if no first look is kept |
| 11016652 | Took `n` for absent in one view, took a second view, and wrote from the first | The second listing replaced the first, and with it what that had lacked | The first listing from each place in the code is kept too |
| 11102168 | Cleared `n`, saw it absent in a view, slept and wrote | A field that it had assigned was not taken to be read by a listing | It is |

A copy by `table.clone(self.state)` had the same holes.

The first try refused a right write from a second view whenever the first had lacked the field, since such a look had no place in the code. It now has the view's.

**Test.** `crates/cli/tests/bugs/sleeps-and-own-views.test.luau`. Ten of its first 24 cases failed before the fix.

**Cost.** A handler that keeps a first look at a field, and writes that field from a later view or copy, gets `conflict` if the field has changed, even if it took the right field. Reading the field itself passes.
Handlers that a release began keep their rules.

## Independent review

About 50 new shapes were run against this fix and against 62b93f0. They found three faults, and 20 new cases of the test failed before these were mended.

| Fault | Now |
|---|---|
| A first view counted only if it plainly got to the write. One that went through a test, a table, an upvalue or a branch still lost an update in silence | That exception is gone, so any first look that is kept counts |
| Of three listings, the middle one was forgotten | Each place in the code keeps its first |
| A loop over `self.state` had no place in the code, so a sweeper that tested each field got `conflict` for one that was new since its last round. 62b93f0 served it | An earlier loop is judged from its place |

Handlers that a release began get none of these looks. One that an unreleased build of the same notes' format suspended may not replay, if it cleared a field and listed the state, or listed it twice. That was read, and not run.

A loop that emitted each field and cleared it, with no test of the value, still got `conflict` if the field had changed or appeared since an earlier round. 62b93f0 served it. Now an untested second look is enough
if the same place made the first, and every use of the value runs straight on to the write (`bytecode/rounds.rs`). No round can then have checked what this one does not.

| Other ways | Why not |
|---|---|
| Forget earlier loops | It was tried, and let a write from the first of two loops lose an update |
| Count an argument of `world.emit` as a use | It would let any handler lift the guard by emitting the field, as `print` once did |
| Excuse any look that the same place repeats | One round could pay out a value and the next clear it. The test has that case |

A second review ran 37 more shapes on the mended fix and on 62b93f0, with loops that count, sum, search or set a flag, and rounds over copies. Every first look that is kept was guarded, and only the known
loop that clears fields was wrongly refused. A first look that is only tested was not guarded against a write from a view: [bug 421](421-a-view-passes-for-a-second-check.md).

**Independent review.** The shapes that were run on real nodes are under [bug 421](421-a-view-passes-for-a-second-check.md). None of them was a loop that emits each field and clears it, so that rule was only read.

## Open again

[The check of sleeps](../check-of-sleeps.md) at first followed a loop's earlier rounds only through locals. So it accepted a loop that emits `n` in one round, sleeps, and reads and clears `n` in the next. A rival's change in between was
cleared and never emitted, where 7cc21189 raised `conflict`. A deploy now [refuses that](../check-of-sleeps.md#earlier-rounds-of-a-loop), and a stored script gets `conflict` again.
