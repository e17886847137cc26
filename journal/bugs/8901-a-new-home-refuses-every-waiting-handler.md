# Bug 8901: a failed node's shards stopped all waiting handlers at their new homes

**How it showed.** Five nodes were full, and one stayed down. The others served until the director gave its shards new homes, after 30 s. From then on a creator's handler that called another object got `overloaded`, for good. No release had this.

**Cause.** A node's own shards may hold 50% of its memory, of which the top 8% is for work under way. Inherited shards do not count there, but rehomed ones do. Five quarters of 42% left no room at all. A drain would do the same, and so would two failures at the ceiling of 67%.

**Fix.** What shards bring to a node, less what they take away, raises the room for work by as much as it reaches into that reserve. A split brings what it takes, so no series of splits raises it. Data still may not grow on such a node.

**Test.** `handlers_still_wait_when_a_full_nodes_shards_have_found_new_homes`, in the stories of `placement.rs`.
