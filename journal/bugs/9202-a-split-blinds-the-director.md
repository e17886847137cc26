# Bug 9202: a split of the director's own shard made it forget every report

**How it showed.** In seed 9200345, a hot node's shard was split so that a part could be lent, and nothing was lent for over a second. No release had this.

**Cause.** That shard held the map. A split ends its shard's reign, and the planner went with it. The next one had to hear from every node again, and then began each hot node's wait afresh.

**Fix.** The planner belongs to the node, and outlasts a split unless the map has changed meanwhile.

**Test.** `the_planner_outlasts_only_a_split`, in `crates/world/src/directory/planning.rs`.
