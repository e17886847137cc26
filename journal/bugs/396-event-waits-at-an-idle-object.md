# Bug 396: an event timed out though its object was often idle

Found by a sweep of seeds. The checker was wrong, and the product is unchanged.

**How it showed.** In seed 11613332 of dbaeb58 an event first ran just before its 30 s were up, though its object stood idle for seconds.

**Cause.** The seed gives a session room for 7 open requests to a shard, where a real node has room for 200,000. The client had sent 199, many of them to one crowded object.
Seven earlier ones were open for nearly all of those 30 s, and a session takes requests in order. Once it was let in, the event waited only for a rival's claim.

`errors` once excused any wait in a full session. That went when one slow request could no longer fill a session, but seven still can.

**Fix** (`wait_for_room`, in `check/claims/lines.rs`). A request's wait is explained for as long as its client has a whole room of earlier requests to that shard unanswered. Each of those is judged too, and the first seven have no such excuse.

**Test.** None, since the product kept its promise. The seed passes with the new checker, and has the same digest.
