# Bug 421: a view of `self` passed for a second check of a field

Found by an independent try at the fix of [bug 303](303-views-lift-the-guard.md).

**How it showed.** After an effect, two handlers each found `self.state.winner` empty, slept, and set it from `world.read(self.id).state.leader`. Both succeeded, and the second
overwrote the first. Release 62b93f0 refused the second write. It had the same hole for `table.clone(self.state)`, and for a clone of a table inside the state, which hid even a first look that was kept.

**Cause.** A first look that is only tested is not kept, and a view counts as a look at every field. So the write seemed to be made from a second look at `winner`.

**Fix.** The search follows the keys that the code takes from a view or a copy (`bytecode/route.rs`). It is a second look at a value only if they lead to that value. A key is followed if it is the right constant,
or is spelled as one of the write's own. So is a loop's key, since [bug 533](533-loops-and-computed-keys.md).

That is not asked if the first look cannot have been a check that the second lacks: if it was a view from which the code took only other fields, or if the same place in the code made both.
Otherwise a loop that sets `total` from other fields of a copy would have been refused.

The first fix left two relatives. A copy in which the field was overwritten, and which was then put back, still passed. Putting one back now counts only if nothing may have replaced the value in it.
And a loop that only counted a table inside the state passed for a look at each of its keys. If the first look read the key by the name that the write assigns, the loop must now test or write its values.
Asking that of every loop would refuse one that sends each element of a queue and then empties it.

The other way was to count no view as a second look after a look at the field itself. It misses a first check that is made on a view, and refuses `self.state.n = copy.n + 1`, which 62b93f0 served.

The rule closes none of [bug 26](26-lost-updates.md). Its three shapes read the field itself, or never read it. A loop that only counts, after a check that names the entry in another way than the write does, is its second shape: a second look that is tested for something else.

**Test.** `crates/cli/tests/bugs/sleeps-between-check-and-view.test.luau` has each wrong shape by four kinds of look, and right ones beside them.

**Cost.** After a check and a sleep, `self.state.n = next_of(table.clone(self.state))` gets `conflict` if `n` has changed, even if that function takes `n`. So does a write from a call that was given `self.state`,
and one from a clone of an inner table while the first look is kept. So does a copy that is put back after a store by a computed key, or after a helper had it, if another of its entries has changed since a loop over them. 62b93f0 served those. Reading the field itself passes. Handlers that a release began keep their rules.

**Independent review.** 70 shapes, each by three kinds of look, ran on real nodes of this build and of 62b93f0. They found two faults. A loop over a view passes for a second check of a field that it never uses, so two handlers both set `winner`, where 62b93f0 refused the second. And `self.state.scores[tostring(id)] = copy[tostring(id)] + 1` gets `conflict`, as does a key made by `..` or interpolation, where 62b93f0 served it.
Both are [bug 533](533-loops-and-computed-keys.md).
