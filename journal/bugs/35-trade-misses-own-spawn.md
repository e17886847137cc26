# Bug 35: a handler could not trade with what it had just spawned

A spawn is done when its turn ends, and a first trade or a read only pauses the turn. So a trade with the new object, a count of it or a `read_all` got `not_found`.

Those calls now end a turn that has spawned their object. The test is `crates/cli/tests/bugs/uses-of-a-fresh-spawn.test.luau`. The cost is that the spawn is then an effect, which a later error does not undo.

An independent try ran three races that spawn and trade through slow links, crashes and cuts. Each gave what some serial order gives.

**Independent review.** Races in new styles, judged against every serial order under cuts and crashes, found nothing.
