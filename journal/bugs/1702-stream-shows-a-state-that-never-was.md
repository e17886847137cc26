# Bug 1702: a stream shows a write without the purchase before it, or two of a unique item

**Open.** Found by a tester of trades.

A game server buys an item, has the answer, and writes to the buyer. The buyer's stream shows the write without the item. If a unique item leaves and comes straight back, one view counts two of it. The next view is right, and so is what is stored.

**Cause.** A trade is answered before its other party hears the verdict. A get waits for that (`owner/books/doubts.rs`), but `serve_readers` sends each saved view whatever its holds.

**What was considered.** Keep a view back while it has a hold that is older than its last change. Where trades overlap that may never end, so the stream would also have to close the object to new holds, as a get does, or say `missed`.

**Tests.** `a_view_with_a_write_has_the_purchase_that_was_answered_before_it` and `no_view_has_two_of_a_unique_item_that_leaves_and_comes_back` in `stories/true_streams.rs`, marked as expected to fail.
