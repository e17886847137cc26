# Bug 354: the operators' keys got all keyed requests to creators' objects refused

## How it showed

62b93f0 stored a shard with 110 MB of objects and 24 MB of keyed results. Opened on nodes of 1 GiB, it answered every HTTP change to a creator's object with `overloaded`,
and would have for a day. A shard that creators have filled does the same once game servers' keys for avatars take a quarter of its budget.

## Cause

Keys have a reserve of a quarter of the budget. The operators' keys are never refused, and up to half a budget of them counted against that reserve.
The keys that a shard comes with count as the operators'.

## Fix

Only creators' keys fill the reserve (`has_memory_for_key` in `owner/budget.rs`).

## Test

`the_operators_keys_leave_a_full_shard_room_for_keys_to_creators_objects` in `crates/sim/tests/stories/budget.rs`.

## Cost

A full shard can take a quarter of a budget more than it could. A holder whose old keys alone are past the reserve still fills it for the others, from its next new key until those expire.

**Independent review of the tests.** The test passed without the fix, since one creator leaves a quarter of the budget free. Three creators now fill the shard, and it fails without the fix.

## Independent review

The operators could still bring about the lock-out by growing after a holder had taken its share, which is part of [bug 342](342-one-holder-fills-the-keys-reserve.md).
And a holder's first keys were not always counted as theirs, which is [bug 343](343-first-keys-are-not-the-operators.md).
