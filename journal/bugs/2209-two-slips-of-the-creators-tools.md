# Bug 2209: `sim.feed` could lack the last emit, and `check` missed a sensor's misspelt handler

**Fixed.**

A tester of a studio's work saw both.

**Cause.** `sim.feed` read the feed before a kept emit had reached its shard. The list of calls that name a handler lacked `world.sense`.

**Fix.** `sim.feed` first lets letters land, as `sim.emits_to` does. A deploy refuses a sensor that it knows to have no handler.

The tests are in `crates/cli/tests/bugs/creators-tools.test.luau`.
