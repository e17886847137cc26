# Bug 10400: a full queue at one object passed for heat

**How it showed.** In seed 31001720, the checker `placement` found a loan in a lightly loaded cluster. An heir lent the shard that it had just inherited, because it used 23% of a core. No release had this.

**Cause.** A node that refuses work is relieved from a tenth of a core, since its machine may be slow. But this one refused only events that waited at one object, and its work was on time.

**Fix.** That lower floor applies only while the node's work is late, and its thread has no time to spare.

**Test.** `refusals_with_no_delay_or_with_time_to_spare_make_no_lightly_loaded_node_hot`, in `crates/world/src/directory/tests/mod.rs`.
