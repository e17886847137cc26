# Bug 10502: `upgrade finish` could not check a large world's scripts

**Fixed.** No release had it. `--force` still worked.

**How it showed.** After a roll of 32 machines with 245,000 scripts, the command failed with "no node answers (timed out)". So did 1,200 scripts on four nodes with a round trip of 100 ms.

**Cause.** A request checked a page of 1,000 scripts, and fetched eight at a time. That outlasted the request once a fetch took 60 ms. One node also did all the pages in turn, and asked every shard for 1,000 names for each.

**Fix.**

- A page fetches 256 scripts at a time and checks them on one thread. It ends after 1.2 s, or a third of its request's time, and says where to go on.
- The command divides the slots among up to 64 nodes, which work side by side. Each lists only the shards of its part.

Equal sources are still checked once for each script. A cache would not have helped this world, whose scripts all differ.

Four nodes with a round trip of 40 ms checked 40,000 scripts of 220 bytes in 4.8 and 4.9 s. Larger scripts and the 32 machines were not measured here.

**Test.** `many_scripts_on_distant_machines_are_each_checked_once` has the second case, which now takes 0.7 s.
