# Bug 334: the lists that destroyed objects left could not be found, and emptying one was called a failure

It came with the fix of [bug 111](111-refused-send-of-destroyed-sender.md), and no release has it.

**How it showed.** Short-lived objects that send to ids which are gone fill their creator's room for failures, and its sends in that shard are then refused. The refusal named
one id, and no listing had the others. So the only way to find the next was to fill the room again. And `lanternfall failed ID --retry` or `--clear` did
its work on such a list, and then failed with `partial`.

**Cause.** Listings have only objects. The command repeats its request until the count is 0, but an id with neither an object nor a list is `not_found`.

**Fix.** A list's `destroyed` names the first 1,000 such ids that the asker has in the shard (`owner/failed.rs`). The command takes `not_found` after some progress for the end of the list.

**Tests.** `a_creator_or_an_operator_can_find_and_clear_all_that_destroyed_objects_have_left`, in `stories/redelivery.rs`, and
`the_refused_sends_of_destroyed_objects_are_found_and_retried_after_a_restore`, in `crates/cli/tests/http/failed.rs`.

**Cost.** One more field in a reply that is never stored. A request for a list looks at each id under which its asker has refused sends in the shard, until it has found 1,000 that are gone.

**Independent review.** The code was read for who can see the ids, which only their creator and operators can. No new case was run.
