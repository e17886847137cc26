# Bug 11608: a first use ran old code after an acknowledged deploy, beside two twins

**Fixed** for first uses. Two testers showed it on real processes of 0.4.0. Two of a home's four members were cut off, and started again on copies. The twins' side took a deploy. A shard that reached only the first processes then ran the old code, and saved its result.

**Cause.** Two words of four settled a lookup. Both can be of replaced processes, and to those the other two members have only died.

**Fix.** A shard's first use of a script needs three members' words, or the home's owner. Of any three, one knows of a twin.

**Cost.** While a script's home has lost its quorum, first uses of the script get `refused`. No rule can serve those and refuse the twins' case, since the asker hears the same in both.

**A first fix** asked that of every lookup. Each new object makes one, so a tester found that two dead nodes of eight stopped the spawns of half of all scripts, in healthy shards that ran them.

**Left.** A shard that already runs the script still makes objects on two words. Beside two twins and a cut, such an object gets the code that the shard's other objects run, and follows the deploy with them once the cut ends.

**Tests.** `two_of_a_homes_four_members_serve_no_first_use` in `stories/script_copies.rs`, and `a_shard_runs_and_makes_objects_of_a_script_that_it_has_used_while_its_home_has_lost_its_quorum` in `stories/script_homes.rs`.
