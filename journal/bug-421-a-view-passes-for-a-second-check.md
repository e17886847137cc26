# Bug 421: a view of `self` passes for a second check of a field

**Open.** An independent try at the fix of [bug 303](bug-303-views-lift-the-guard.md) found it. After an effect, two handlers each find `self.state.winner` empty, sleep, and set it from
`world.read(self.id).state.leader`. Both succeed, and the second overwrites the first. Release 62b93f0 refused the second write. It had the same hole for a copy by `table.clone(self.state)`.

**Cause.** A first look that is only tested is not kept, and a view counts as a look at every field. So the write seems to be made from a second look at `winner`.
A loop over `self.state` that returns on finding the key is such a first look too, since it has had a place in the code. `lanternfall check` gives no warning.

**What is left to try.** No fix has been tried. The guard could follow which field is taken from a view, where the key is a constant. Or a view could stop counting as a second look after a first one
at the field itself, which would refuse `assert(self.state.n < 9)`, a sleep, and `self.state.n = view.n + 1`.

**Test.** `crates/cli/tests/bugs/421-check-then-view.test.luau`, whose second case is marked.
