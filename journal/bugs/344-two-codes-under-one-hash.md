# Bug 344: two different codes had one hash

**How it showed.** 62b93f0 deployed a script that has the fault of [bug 37](37-folded-field.md), and the nodes were upgraded. Another version was deployed, and then the first source again.
Of 37 new objects, 31 ran the old code and 6 the new. A replay could get the other code than its handler had run, which would end it half-way, though that was not seen.

**Cause.** A script's hash is of its name and source, and engines and shards keep code by that hash. Since bug 37 was fixed, one source can have two codes.

**Fix.** If a source names a metatable and the two ways to fold give different bytecode, today's code gets another hash (`compile_in` in `compile.rs`).
Keying the caches by the bytecode would have needed a digest in each event, and a change to what shards log.

**Test.** `code_that_folds_otherwise_than_a_releases_does_not_share_its_hash` in `crates/script/tests/engine/compiling.rs`.

**Cost.** Such a script's hash changes at its next deploy or a restore, though its source has not. A source that names a metatable is turned into bytecode three times.

**Independent review.** By reading, a restore gives each handler the code that it ran, whichever of the three hashes its backup names. If a script keeps both codes of one source as versions, a restore makes one version of them.
That reading missed [bug 410](410-restore-misplaces-a-source-kept-twice.md).

A second review ran it with the real 62b93f0. One handler slept on each code of one source, through two backups and restores. Each finished on the code that it had begun with, their keys gave their outcomes,
and rollbacks worked. Luau's source shows that the two ways to fold differ only for operands and keys, which cannot be changed without a metamethod. The restored versions were out of order,
which is [bug 410](410-restore-misplaces-a-source-kept-twice.md).
