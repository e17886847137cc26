# Bug 5200: 0.2.0's `backup` waited a minute on a restored world, and blamed a shard

**Fixed,** in that the command now fails at once and says what to do. A tester of backups found it on real processes, with one plain object.

**How it showed.** 0.2.0's `backup`, on a world that this version had restored, saved no file. After a minute it said that an owner had not answered.

**Cause.** Versions leap at a restore, so a restored object's life has more than 32 bits. That command cannot decode such a page, and takes it for no answer.

**Fix.** An owner answers its request with `invalid`, and names the cure: the nodes' own program. The changelog has that step.

**Why it gets no file.** With only the low bits, each object would seem to have been made after the leap. The next restore would then hide its earlier transfers from its creator, and refuse offers that it had made, though the backup had exited with 0.
That command copies no field that could carry the rest.

**Cost.** A scheduled backup must use this version's program once this version has restored its world.

**Test.** `the_last_releases_command_is_told_that_it_cannot_back_up_a_restored_world`, in `crates/sim/tests/stories/continued.rs`.
