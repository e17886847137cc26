# Bug 53: takeovers of a large shard never ended

## How it showed

A shard had 1.4 million idle timers, all within quota. After one clean restart of its owner it passed from member to member
for good, with 70 takeovers in 20 s. 50,000 handlers with 30 locks each did the same. So did 4,000 open calls with offers
of 77 KB, after one failover.

## Cause

A new owner built all its indexes in one turn. Past about 400 ms its followers elected another, who did the same.

A letter's size left out its offer. So 300 MB passed an outbox's quota of 32 MiB, and each new owner sent them all at once.

## Fix

`owner/takeover.rs` builds the indexes a row at a time: 5,000 rows or 4 ms in a step. The log beats meanwhile, and the shard
neither answers nor proposes. A small shard is still served in the step of its election. `KeepBeats` is logged as one effect, as
before, and applied an object at a time. A deposed owner's handlers, alarms, locks and queues are freed in slices too.

Letters and a turn's actions are weighed with their offers and items. A channel's window counts a letter once more for each
2 KiB, so an outbox that a release overfilled leaves 8 MiB at a time.

Dropping a deposed owner on another thread was not possible: it holds Luau's frames, which cannot leave the core.

A split's halves begin as clones, and their takeovers trim them in 128 slices (`ledger/split.rs`). Sessions are taken over one at a
time, and one housekeeping forgets about 100,000 outcomes of expired ones.

## Tests

The simulator now charges time for each row (`Setup::row_time`). In `crates/sim/tests/stories`:

- `slices.rs`: `a_large_shard_fails_over_once_and_then_serves`, for timers, repeating timers, sleepers and locks, and
  `a_takeover_that_is_cut_short_leaves_nothing_behind`.
- `slices.rs`: `a_large_shard_is_split_in_slices`.
- `entries.rs`: `offers_count_towards_a_turn_the_outbox_and_its_window`.

An independent review killed the owner of 800,000 timers three times, and paused an heir each time. Every timer and write was kept.

## Cost

A large shard's set-up shares the core with the heir's own shards, so it takes longer than one whole turn did. Alarms are
inserted one by one, and no longer sorted together. A turn that makes more than 1 MiB of offers or trades now gets `limit`.
No format changed.
