# Bug 63: large results locked a game server out of keyed writes for a day

**Fixed.**

## How it showed

A game server read a book of 60 KB 2,240 times, each under a key of its own. For the next 24 hours all its keyed requests to
that shard's avatars got `overloaded`.

## Cause

A holder's keys may keep 128 MiB of outcomes. Past that every new key was refused, however small its outcome would be.

## Fix

A full quota now refuses only what it has no room for. A handler that ends with a result of over 1 KiB, and has had no effect, is
undone with `overloaded` (`check_result`, in `owner/keys.rs`). All else runs, and its key keeps its outcome.

A handler that has had an effect cannot be undone. Its result is kept until the keys hold twice the quota. Past that, the holder is
overdrawn. At first such a key forgot its result instead, which was [bug 353](353-a-key-forgets-its-outcome.md).

An independent review found the lock-out again on nodes of 1 GiB, where large results filled the shard's memory before the quota.
They must now fit [the budget itself](52-memory-outside-quotas.md), and keys have a reserve beyond it.

## The second fix

At first all of an overdrawn holder's keyed events were refused, since a result's size is known only after its handler's effects. But a handler that ends in its first turn can still be undone.
So the refusal has moved from admission to the end of a turn that waits (`check_later_result`). Other events run, and keep a result or an error's message of up to 128 bytes, which is no more than the key's own row.

## Test

`large_results_do_not_lock_a_game_server_out_of_its_keyed_requests` and `results_that_came_after_effects_do_not_lock_their_holder_out_of_small_events`, in `crates/sim/tests/stories/budget.rs`.

## Cost

A holder's keys may keep twice as much. A large result is refused after its handler has run, and not before. No format changed.
