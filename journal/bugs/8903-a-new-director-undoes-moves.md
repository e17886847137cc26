# Bug 8903: a new director moved shards back to hot nodes

**How it showed.** After shards had moved for heat, a change of director moved copies again, though no load had changed. No release had this.

**Cause.** A director plans when its first report comes, and then takes every other shard to cost nothing. A node with fewer than four shards looked like a joiner, and was given one. The model hid this, because all its nodes reported before the first plan.

**Fix.** A node is given a shard only when its own shards and the giver's have been measured. The model's new director now plans after one report.

**Test.** `a_new_director_moves_no_copy_before_it_knows_the_costs`, in `crates/world/src/directory/tests/costs.rs`.
