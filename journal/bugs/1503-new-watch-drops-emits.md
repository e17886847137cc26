# Bug 1503: a new stream dropped emits without a word

**Found by** testers of the clients and of presence: after the first view of `GET /v1/objects/ID/watch`, neither an emit nor `missed` came.

**Cause.** That route showed a fresh read at once, while the node's follow still waited for room.

**Fix.** The read only decides the status, and the first view waits for the follow, as on `/v1/watch`.

**Test.** `an_emit_after_a_new_streams_first_view_comes_though_the_nodes_follows_queue`. Its first form expected an emit before its turn's view, which nothing promises.

**Cost.** One more read before the first view.
