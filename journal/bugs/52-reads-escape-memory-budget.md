# Bug 52: the ids of reads escaped the memory budget

This is one of the ways in which memory escaped the quotas.

**How it showed.** Paused handlers that had made 600 fresh `read_all`s of 1,000 missing ids each took a node from 26 MB to 1.5 GB.

**Cause.** The owner keeps a turn's reads and trades for its next run, and counted only the fixed part of each.

**Fix.** The engine charges a read's ids and a trade's items to the handler when the call is made (`Call::recalled_bytes`). So the charge
is the same whether the turn pauses or not, and a turn that never pauses is bounded too. What an undone run leaves is under no handler's
budget, so the owner keeps 256 KiB of it, and the next run asks for the rest anew.

**Tests.** `the_ids_of_reads_count_as_memory` in `crates/script/tests/engine/host_work.rs`, and
`runs_that_each_ask_for_other_lists_do_not_pile_them_up` in `crates/world/src/owner/recall.rs`.

**Cost.** A `read_all` counts 24 bytes and the id for each object, beside its view. A turn that has asked more than 256 KiB and
runs again makes some of its fresh reads again.

An independent review had 62b93f0 suspend a handler after 100 `read_all`s of 1,000 ids. It finished after the upgrade.
