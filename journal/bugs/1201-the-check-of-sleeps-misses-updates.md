# Bug 1201: the check of sleeps accepted handlers that lose updates

**Fixed.**

Testers of handlers and of the known bugs found three shapes: two paid orders filed under one old number, a wand that spent 30 of its 10 mana, and a loop whose `math.min` cut a rival's 595 to 100.
A review of the causes predicted more, in timers and in writes and calls to `self.id`.

**Cause.** The walk listed the harmful uses of an old value, and its excuses were too wide.

**Fix.**

- Every call of `world` is judged, apart from a list of harmless ones. So is every key on the way to a change.
- Only the opposite of an earlier change undoes it, and only once. A bound excuses nothing.
- A change takes a value out of the state only if it is aimed at that value. A loop's target must come from a table's members.
- A call to `self.id` is walked like a function, and an `add` to it like `+=`.
- A node takes a computed `hold` for a gap once it has been nil.

**Cost.** More right code is refused, such as a loop that tests health, sleeps and then heals up to a cap. Two such handlers in `accepted.luau` now test and change on the same side of their sleep.

The check still allows a change to what the handler has not read, whatever else it has tested. That loses no update, and every door with a flag relies on it.

The tests are in `crates/script/tests/engine/gaps/refused.luau`. `random_sleepers.rs` races random handlers against each other, and without the fix loses a sale with seed 53.
