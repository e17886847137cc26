# Bug 11007: a legal handler hung or killed nodes, in the walk of reaches

**Fixed.** Version 0.4.0 has it. A tester found it on real nodes.

**How it showed.** A handler picked from one of two lists of 30,000 strings between two calls. One event held a core for over 2 s, and then the cores of the nodes that took over. Another asked for 688 MB at once.

**Cause.** The walk counted its steps for sets after the work, and looked at its bound only between instructions.

**Fix.** It pays before it merges or expands a set, and does nothing more once it is past its bound. A table's keys, a helper's arguments and the handler's stored tables had the same fault.

**Rejected.** A small limit on every set would make a handler hold its object for a look-up in a table of a few hundred names.

**Test.** `a_walk_stops_at_its_bound_however_large_its_sets_grow`.
