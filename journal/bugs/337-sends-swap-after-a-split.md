# Bug 337: after a split, one object's sends applied out of order

It came with the fix of [bug 336](336-writes-swap-after-a-split.md), and no release has it.

**How it showed.** Eight objects sent to one whose handler reads before it records, four of them both before and after a split. One's sends applied as 1, 3, 4, 2.

**Cause.** Requests that have waited in different lines and go back to a queue together are sorted session by session. An object's letters change their session at a split.
That had not mattered while later letters waited for an old send's receipt.

**Fix** (`restore_order`, in `owner/order.rs`). Letters are sorted by the object that sent them. Its numbers go on rising through a split.

The same search found that an old write which had timed out could still be taken from a late batch, after a later write. `admit_old` now drops a letter that its channel has reported as ended.
A batch that left before the split is in no such channel, so there a write that has timed out can still apply after later ones. It applies once, and no order is promised for it.

**Tests.** `old_and_new_sends_that_wait_in_one_line_leave_it_in_order` and `a_late_copy_of_an_old_write_that_timed_out_undoes_no_later_one`, in `stories/old_letters.rs`.

**Cost.** In such a sort, letters of different objects in one shard may change places. No order is promised between them.

**Independent review.** By reading, a letter's number is its shard's revision, and an old letter is dropped on the same word as a new one. Clients' requests are sorted as before. No fault was found.
A second review ran the story of two splits, losses, failovers and a restore on 40 seeds, and all passed.
