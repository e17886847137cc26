# Bug 87: with uneven rows, a paused machine stalled those who only passed through it

Among 33 machines, a read through one node of another's object took a second while a third was paused. And after 32 machines had become
36, a pause of one of a client's two machines delayed its calls to four or five others.

**Cause.** When the sender's row lacked the target's column, both paths had the same first hop. And a client kept its two ways when the rows were dealt
again, though they now shared a row or a column.

**Fix.** The rising path is now the target's falling path backwards (`grid`'s `topology.rs`). One path keeps to the sender's plane and row,
and the other to the target's, so they cannot meet, and no new link is needed. `are_apart` says the same of a client's two ways, and the client checks it with each map.

The test found a third case that the old rule allowed. Past 32 rows, two ways in one plane are never apart: a path may leave that plane at the other way.

**Tests.** `topology::tests` in `grid` walks every size from 33 to 1,000 and 98 ragged grids, from three machines and two pairs of ways to all
others. `ways::a_clients_two_paths_stay_apart_when_the_rows_are_dealt_again` is in the simulator's stories.

**Cost.** None. No path has more than three hops.

**Independent review.** It paused each of six clients' two machines among 33, and after 30 had become 35, and 36 had become 43. No read of a third machine's object took over 20 ms.
