# Bug 6001: a misspelt zone took away the world's safety

**Fixed.**

**How it showed.** One of six lines said `East`. Three zones passed for four, so every shard had four members, with both eastern machines among them. With the east down, 60 of 60 objects took no write.

**Cause.** Any text was a label, and labels were compared byte by byte.

**Fix.** `credentials`, `found` and a join refuse labels that differ only in capitals or in marks at their ends, and a machine in two zones (`directory/labels.rs`). Founders must all have a zone, or none. A line is refused if it repeats a setting, has an empty label, or has an impossible IPv4 address.
`found` and `status` print each zone with its machines, which shows the slips that no rule can know.

| Weighed | Why not |
|---|---|
| Take look-alikes for one label, or refuse them at every start | Either would renumber or stop a world that was founded with them |
| Refuse labels that differ by one letter | `east-1` and `east-2` are two zones |

**Tests.** Those of labels in `crates/server/src/hosts.rs` and `directory/labels.rs`, and `a_slip_in_a_zone_founds_no_world_and_labels_that_renumber_the_nodes_are_refused` in `crates/cli/tests/node.rs`.
