# Bug 801: a scan of a store fails with a builtin's limit

**Open.**

A handler gets 1,500 tables of 60 fields from a store, and only reads them. Its loop ends. Then it fails with `limit`, whose message blames a builtin's 6 ms and names no line.

A table from a store is live, so `save_tables` encodes each one at the turn's end to learn whether it was edited. That cannot give way, and so counts as one stretch.
The bug is older than [stubs](../nursery-and-stubs.md), and taking their decoding out of the stretch did not mend it. The saving should give way between tables.

The marked test is `crates/cli/tests/bugs/store-scan.test.luau`.
