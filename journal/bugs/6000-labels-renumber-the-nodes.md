# Bug 6000: an edit of the hosts file gave a machine another's node

**Fixed**, for a machine that has its folder.

**How it showed.** Six machines got `zone=` labels, and one was restarted. `host` left its folder `node-2` alone, and started an empty `node-3`. The real node 3 took that for its twin, and exited. 29 of 40 objects could not be read.

**Cause.** Ids are dealt by zone and machine, so a new label or a moved line changes them. Nothing compared the new deal with the old.

**Fix.** A node saves its map once it is ready, even if that has never changed. It refuses a file that gives an id the address of another node in its saved map, unless the id keeps its `machine=`. `host` makes that check for every founder's folder in `--dir`. It also refuses to begin a folder beside an idle one that the file gives to another host, which catches an edit that changes the addresses too.

| Weighed | Why not |
|---|---|
| A node takes its id from its folder | It would still dial every other id at the wrong address |
| Ids follow the lines alone | Existing worlds would be renumbered, and a shard's members are the next ids |
| Switches compare which host has which id | Addresses may change, and 0.3.0 compares the present hash |

**Left.** A machine with both an empty disk and an edited file has nothing to compare, and still starts under the wrong id.

**Tests.** `a_hosts_file_may_change_addresses_but_deal_no_machine_anothers_id` in `crates/server/src/membership.rs`, and `a_slip_in_a_zone_founds_no_world_and_labels_that_renumber_the_nodes_are_refused` in `crates/cli/tests/node.rs`.
