# Bug 172: in one seed, nodes that had joined were ready at once on empty disks

**Open.** Seed 9217258 shows it. No data was lost there, but this is [bug 5](bug-05-ready-with-doubled-copies.md)'s kind, which can lose some.

Disks were replaced one machine at a time. Nodes 8 and 9, which had joined, each said ready within 20 ms of starting empty. So two shards lost two copies at once, and
were rebuilt from their other two. Node 10 then did not become ready in two minutes, which is what the checker reports.

**Cause.** Not confirmed. A node is ready if it serves all that its own map gives it, which is nothing if that map is from before it joined. A real joiner with an empty folder
asks the directory for the newest map before it starts, so the simulator may be at fault for the first half. Node 10's wait has not been traced.

**Test.** `seeds_that_a_sweep_found_keep_every_promise` in `crates/cli/tests/sim.rs`, marked as expected to fail.
