# Bug 30: a script read an object that its own call had destroyed

`world.call(flower, "pick")` returned, and the next `world.read(flower)` gave the flower. No fault was needed.

**Cause.** A call's receipt names the version that the caller's next read must reach. A turn that only destroyed its object named
the version from before, which the caller's replica already had.

**Fix.** Such a turn answers with the revision of the removal (`owner/endings.rs`). A client's `peek` goes by the same number.

**Test.** `crates/cli/tests/bugs/destroyed-objects.test.luau`.

**Cost.** None. The answer to an event that destroys its object now has a higher `version`.

**Independent review.** 21 ways to destroy an object and look again all found it gone.
