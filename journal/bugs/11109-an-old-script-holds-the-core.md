# Bug 11109: an old script held the core for a second at each load

**Fixed.** Release 0.4.0 has it. A tester found it on real processes, as `guards-8/old-script-stalls-nodes-after-the-finish`.

**How it showed.** The first sleep in a script of 200 handlers from 0.2.0's time held its node's core for a second, and then each heir's.

**Cause.** The search for barred handlers repeats a deploy's whole check, and ran in that handler's turn.

**Fix.** A node searches each old script once, on its planning thread, before it runs that script (`world`: `searches.rs`). Walking only the one handler would not do, since a look is judged against all handlers' edits. Storing the result would need a new format.

**Test.** `an_old_scripts_barred_handlers_are_found_away_from_the_core`. The tester's input rolls from 0.3.0, and so no longer runs.

**Cost.** The first event of an old script on a node waits for the search, and for 5 ms at least. So does that creator's other work in the shard.
