# Bug 52: a claim grew without limit

One handler called itself 100 times, and each call read 50 absent fields with names of 200 KB. All of them joined its claim, which nothing counted and which is logged
whole at each turn. A node grew to 1 GB, and other creators' objects timed out.

Past 32 KiB of names, a turn's uses and a claim now widen to all of the state, the stores or the items. The tests are `crates/cli/tests/bugs/very-large-footprints.test.luau` and that of `ledger/claim.rs`.
The cost is that rivals of such a handler wait even if they use other fields or keys. Claims have one new part, for all stores.

An independent review tried claims widened by 400 fields, keys, stores or `set`s, before and after the check that they guard, with and without a crash.
Every rival was kept out, on three seeds. It did not measure memory.
