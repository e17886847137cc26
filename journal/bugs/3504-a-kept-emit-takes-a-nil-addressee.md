# Bug 3504: a kept emit takes a `to` that is nil

**No fix is possible.** A tester of access found it. In an event with no avatar, `{ to = event.avatar }` is `invalid`, and `{ to = event.avatar, keep = true }` succeeds. The emit is kept, and no one else is told.

**Cause.** In Luau the second table is `{ keep = true }`, which is the right way to keep an emit.

**What was considered.**

| Way | Why not |
|---|---|
| Look for the empty slot that a constructor leaves | Equal tables would then act differently. The released `examples/vendor.luau` has just this line. |
| Let `{ to = nil }` succeed too | `{}` would then silently tell no one, and released scripts may catch the error |
| A call of its own for kept emits | Released scripts must keep the old one |

Nothing is lost or overheard, and the script API says what happens.

**Test.** `keep_for_sender` in `crates/cli/tests/bugs/messages.test.luau`.
