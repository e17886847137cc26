# Bug 23: a call back that outlasted its call ran between a check and its record

A call timed out while its call back waited. The caller then checked, called and recorded, and the call back sold the same seat in between. A call back with a claim passed its caller for good.

Such a call back now holds [the gate](19-call-back-oversells.md#the-fix) itself, so its caller's next turn that waits stands behind it. The test is `crates/cli/tests/bugs/calls-back-after-a-timeout.test.luau`, and
`serial` no longer lets a call back run amid its cause's later work. The cost is that the caller waits for the late call back.

An independent try at the fix is told under [bug 19](19-call-back-oversells.md).

**Independent review.** That of [the gate](19-call-back-oversells.md) covers it.
