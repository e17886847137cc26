# Bug 8502: a sleeper was charged for its code's compressed size

**How it showed.** One creator's sleepers kept eight scripts of 40 KB in a shard that allows them 200 KB. No release had this.

**Cause.** The ledger keeps a sleeper's code whole, but the charge was taken from the handler's own copy. Since nodes keep loaded scripts folded, that copy can be a hundred times smaller. A new owner charged the whole size, so a failover also changed what was refused.

**Fix.** The charge is that of the whole code.

**Test.** `so_they_are_for_code_that_the_node_keeps_compressed`, in the stories of `budget.rs`.
