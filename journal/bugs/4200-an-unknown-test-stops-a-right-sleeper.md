# Bug 4200: a right stored sleeper is stopped if a node cannot work out its test

**Fixed,** from the finish of format 9: such a handler [fails before it has done anything](../barred-handlers.md). A tester of the fixes of [2215](2215-a-right-stored-sleeper-is-stopped.md) and [3202](3202-the-retest-excuses-too-much.md) found it on real processes. Version 0.2.0 ran these handlers to their ends.

**How it shows.** A paid handler of a script that 0.2.0 stored sleeps, a rival changes its value, and its update gets `conflict`. It is then listed as half done. Of the tester's 38 right scripts that 0.2.0 accepts, seven are stopped:

| Before the sleep | Its wrong twin |
|---|---|
| Calls `"desk" .. n % 3` | Calls `"level" .. n`, and counts on `not_found` at the last |
| Looks at the error or the answer of a call that was given the value | Asks whether one more is allowed |
| Heals up to a cap that comes from a view | Cuts a rival's change down to that cap |
| Heals, and stamps a field in each round | Makes a bar of each ore |
| Takes a stake, and later gives back a random or chosen amount | Takes more afterwards |

**Cause.** A node makes the handler's old test again on the new value, and a test that it cannot work out has failed. A bounded step is excused only if its bounds are known and nothing else follows.

A tester of upgrades saw another way, which 0.2.0 has too. If a rival changes an entry that the handler might overwrite, its whole table is frozen, so a right `+=` of another entry fails. [Nothing sees](../check-of-sleeps.md) which entry an edit is for.

**A failed try.** With such tests taken as passed, the call to a desk goes on, but `random_shops.rs` sells four of a stock of two, and `random_sleepers.rs` oversells too. That was taken back: goods that are made twice in silence are worse than a listed error.
To hold the object through such a sleep would be right for both twins, but would shut every rival out for as long as it lasts, and hang a loop that waits for one.

**What a user can do.** `lanternfall check` refuses each of these scripts and names the line, and the changelog's first step is to run it. With `hold = false` there, the handler runs as it did.

**Tests.** `so_does_a_right_one_that_the_check_cannot_clear` in `crates/script/tests/engine/barred.rs`.
