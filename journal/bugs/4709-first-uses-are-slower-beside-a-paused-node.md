# Bug 4709: first uses of scripts are slower while a node is paused

**Open.** The history check found it, in the scene `isolation-from-script-home`. A healthy object makes 40 spawns at once, each of a script that its shard has not used, while another node is paused. None fails.

The slowest took 243 and 267 ms in two runs, where 216 and 224 were allowed. db3fe5cb took 273 ms. One run of 0.2.0 held, and so did one of edd9fe1b, so a fix since then has probably made it.

**Cause.** Not traced. Only 99f65bb6 changed lookups between those two commits. No fix was tried.

**Test.** None is marked. `tests/history/check PROGRAM --only scenes` shows it.
