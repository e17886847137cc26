# Bug 303: a view of `self` hid a lost update

Three seeds of a sweep each lost an update across a sleep or a call back, with no error. All three came from counting a view of `self` as a look at every field ([bug 26](bug-26-lost-updates.md)).

| Seed | The handler | Cause | Now |
|---|---|---|---|
| 11023966 | Read `n`, slept, and set `n` from another field of a view | The write was made from the view, which passed for a second look at `n`. Release 62b93f0 refused this write | A look at all fields counts only if no first look is kept |
| 11016652 | Took `n` for absent in one view, took a second view, and wrote from the first | The second listing replaced the first, and with it what that had lacked | The first listing is kept too |
| 11102168 | Cleared `n`, saw it absent in a view, slept and wrote | A field that it had assigned was not taken to be read by a listing | It is |

A copy by `table.clone(self.state)` had the same holes. If both looks are at all fields, the first counts only if it gets to the write, so `n = now.n + 1; return before.n` still passes.

The first try refused a right write from a second view whenever the first had lacked the field, since such a look had no place in the code. It now has the view's.

**Test.** `crates/cli/tests/bugs/303-second-views.test.luau`. Ten of its first 24 cases failed before the fix.

**Cost.** A handler that keeps a first look at a field, and writes that field from a later view or copy, gets `conflict` if the field has changed, even if it took the right field. Reading the field itself passes.
Handlers that a release began keep their rules.
