# Bug 11415: dead shards made the C library refuse bystanders

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/c-dead-shards-refuse-bystanders`).

**How it showed.** With two shards down, 175 of 300 events for a healthy region got `overloaded`.

**Cause.** The bound of 100,000 unpolled answers counted the requests under way, for all shards together.

**Fix.** It counts only answers that have come, on the library's thread. The session bounds the rest, shard by shard.

**Test.** `test_requests_that_wait_for_other_shards_refuse_no_bystander`.

**Cost.** None.
