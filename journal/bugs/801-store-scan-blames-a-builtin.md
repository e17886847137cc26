# Bug 801: a scan of a store fails with a builtin's limit

**Fixed.**

A handler gets 1,500 tables of 60 fields from a store, and only reads them. Its loop ends. Then it fails with `limit`, whose message blames a builtin's 6 ms and names no line.

A table from a store is live, so `save_tables` encodes each one at the turn's end to learn whether it was edited. That cannot give way, and so counts as one stretch.
The bug is older than [stubs](../nursery-and-stubs.md), and taking their decoding out of the stretch did not mend it.

**Fix.** The saving gives way between tables, as the script itself would, and goes on in the next slice. It counts against the turn's 50 ms.

A scan by pages had a relative: each `page` first encoded every table that the handler held, so the work grew with the square of the pages. It now encodes only those that it could list.
That moves an edit's note, so a handler that a release left suspended keeps the old order (`Quirk::PagesSaveAllTables`).

The tests are in `crates/cli/tests/bugs/store-scan.test.luau`.
