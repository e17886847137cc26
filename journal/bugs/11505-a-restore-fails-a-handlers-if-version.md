# Bug 11505: a restore fails a suspended handler's `if_version`

**Open.** A tester of the operator's tools found it.

**How it shows.** A handler takes a payment, reads a view, and is waiting when a backup is taken. In the restored world its write with `if_version = view.version` gets `conflict`, although no one has touched the object. Unless it catches that and reads again, it ends half-way, and is listed as failed.

**Cause.** A restore gives every object a later version, so that no client sees one go back. A handler's notes, and the writes that are on their way, keep the old ones.

**Designs that were weighed.** None was built.

| Design | Why not |
|---|---|
| The restored version is the leap plus the old one | A second restore of the same backup could then give versions below those of the first. |
| The restored version keeps the old one's low bits | A real conflict would sometimes pass for a match, which is a lost update. |
| Rewrite the versions in the notes | An earlier turn may have stored or sent the version, so its replay would take another path. |
| Keep every object's old version until it changes | It adds about a third to a small object, in a world that may already be past its budget. |
| Keep it only for the objects that suspended handlers have read | This is the one to try. Only a replay can list those objects, so the owner must return them when it restores a handler, and the command must then send their old versions. They can be stored as keys, as `trading/applied.rs` stores versions. |

**Test.** `a_restored_handlers_if_version_matches_an_object_that_no_one_has_changed` in `crates/cli/tests/http/restores.rs`, which is marked.
