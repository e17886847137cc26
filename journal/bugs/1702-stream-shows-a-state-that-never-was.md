# Bug 1702: a stream shows a write without the purchase before it, or two of a unique item

**Found by** a tester of trades.

A game server buys an item, has the answer, and writes to the buyer. The buyer's stream shows the write without the item. If a unique item leaves and comes straight back, one view counts two of it. The next view is right, and so is what is stored.

**Cause.** A trade is answered before its other party hears the verdict. A get waits for that (`owner/books/doubts.rs`), but `serve_readers` sends each saved view whatever its holds.

**Fix.** Followers and streams skip a view that has a change which began after one of its holds, by the same test as a get (`owner/reading/kept_back.rs`). That covers first views too. The verdict marks the object again. A region's stream keeps the object's emits behind that view for up to a second.

Where trades overlap the wait might never end, so after 250 ms the object is closed to new holds for as long as verdicts keep coming. If none comes, the readers get `missed` after a second and then every 3 s. Both notices are messages that a client of 0.2.0 can read.

**What was considered.** Showing the view after that second would keep an avatar's stream moving while a shop's server is down, but with a state that never was.

**Tests.** `stories/true_streams.rs`.

**Cost.** An object that changes during a trade shows that change only after the verdict, however long its coordinator is down. A stream that lacks such a view is not `synced`, though its other objects go on.
