# Bug 11608: a first use ran old code after an acknowledged deploy, beside two twins

**Open.** Two testers showed it on real processes of 0.4.0. Two of a home's four members were cut off, and started again on copies. The twins' side took a deploy. A shard that reached only the first processes then ran the old code, and saved its result.

**Cause.** Two words of four settled a lookup. Both can be of replaced processes, and to those the other two members have only died.

The asker hears the same in both cases, so no rule can serve beside two dead members and refuse beside two twins. Two cures were built, and both were undone:

| Tried | Outcome |
|---|---|
| Every lookup needs three words (79725a55) | It cured the bug. But each new object makes a lookup, so two dead nodes of eight stopped the spawns of half of all scripts, in healthy shards that ran them. |
| Only a shard's first use does (e87275ec) | It cured both inputs, and those spawns went on. First uses in healthy shards were still refused beside two dead members. |

Both break the promise that a failure stays with its own shards, under an ordinary double failure. A shard that is cut off from a script's home runs old code anyway, so the bug is the milder.

**Remedy.** Before starting two members of one shard on copies of their folders, make sure that their first processes have ended.

**Test.** `two_processes_whose_twins_have_taken_a_deploy_vouch_for_no_old_copy` in `stories/script_copies.rs`, which is marked.
