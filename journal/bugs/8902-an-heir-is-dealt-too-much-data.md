# Bug 8902: an heir was dealt more data than it can hold

**How it showed.** Each of four nodes had 41% of its memory in data, and its CPU in two small regions. When one failed, an heir had 67%, which leaves nothing for work under way. No release had this.

**Cause.** Heirs were dealt by the sum of CPU and bytes. Two heirs each got a hot shard, and the third got most of the data.

**Fix.** A shard goes first to an heir that would stay under 59% of its memory with it. A deal that overflows less replaces the old one, whatever it does for CPU, which can still be passed on after the failure.

**Test.** `no_heir_is_dealt_more_data_than_it_can_hold_however_the_cpu_lies`, in `crates/world/src/directory/tests/costs.rs`.
