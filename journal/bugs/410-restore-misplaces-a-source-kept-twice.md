# Bug 410: a restore put a source that was kept twice at its older place

**How it showed.** 62b93f0 deployed a script that has the fault of [bug 37](37-folded-field.md), and then another version. After the upgrade the first source was deployed again, and the world was backed up and restored.
`scripts --versions` then listed the current version as the oldest, and the script had no `fallback` for the console to offer. `deploy --rollback` was right, and no code was lost.

**Cause.** Since [bug 344](344-two-codes-under-one-hash.md), the release's code and today's are two versions of one source. A restore compiles both to the same code, and took the second for a rollback to the first.

**Fix.** A restore passes over all but the last deploy of each source (`deploys_of` in `crates/model/src/backup/plan.rs`).

**Test.** `a_source_that_is_kept_twice_is_restored_at_the_place_of_its_later_deploy` in `crates/sim/tests/stories/whole_restores.rs`.

**Cost.** None. As before, a restored world cannot be rolled back to the wrongly folded code.

**Independent review.** By reading, the current source is always deployed last, also in a world that was rolled back to the older of the two. If the two were its current and previous versions, a rollback after the restore goes to the one before them.
A second review restored eight backups whose lists of versions had been edited to hold a source twice, some as after a rollback. Each kept its current source, and its previous one unless that was the same source. No release's folder was used.
