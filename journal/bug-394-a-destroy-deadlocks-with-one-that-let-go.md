# Bug 394: a handler that had let go deadlocks with a rival's `world.destroy`

**Open.** No fix was tried. It is marked in `crates/cli/tests/bugs/394-destroy.test.luau`.

**How it showed.** In seed 11700625, on "Do not take two calls to one's own object for a circle", a handler ended with `conflict` after its effect: "two handlers each need what the other has".

**Cause.** Two shops called each other. The handler had used nothing of its shop, so it let go to part the circle, with a claim that only keeps its object in being.
The call that it let in took the gate, had an effect, and then waited for that claim in order to change the whole object, which is taken to be its `world.destroy`.
The first handler's call then ended, and it needed the gate again for a write to its buyer. Each now waited for the other, and `wait_in_line` failed the later one.
`owner/claims/line.rs` says that only an earlier release's handlers can form such a circle, which this disproves.
