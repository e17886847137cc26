# Why a paid handler can still give up for room

## The problem

A handler that has had an effect is promised to run to its end, unless it cannot wait for memory. The aim was to remove that exception.
A reading of 685fb724 found every place where such a handler gets an error for room that no `pcall` catches. In each, its caller hears `had_effect`, and the handler is [listed](half-done-handlers.md).

| It gives up when | Where, under `owner/` | Test, in `stories/room.rs` |
|---|---|---|
| Its own turn has lacked room for ten minutes, and another handler then waits for its object or for one of its locks | `running/backoff.rs` | `a_handler_that_waits_for_room_keeps_others_waiting_for_ten_minutes_at_most` |
| Its write or call has lacked room at the target for ten minutes, and another handler then waits in the same way | `running/queued_calls.rs` | None of its own |
| Its write or call has lacked room for ten minutes, and a later one from its object has waited behind it. `hold = false` does not prevent this. | `callers/patience.rs`, `running/refusals.rs` | `a_write_that_waits_for_room_keeps_later_ones_back_for_ten_minutes_at_most`, `a_strangers_full_share_keeps_a_shop_from_its_customers_for_ten_minutes_at_most` |
| At once, if the handlers that already wait for room in its shard keep a quarter of the budget. One creator's may keep three quarters of that, and its new handlers are refused before their effects from about half. | `running/room.rs` | `handlers_whose_own_notes_fill_the_shard_all_end_and_leave_it_to_others` |

A handler that keeps no one waiting waits without limit (`a_lone_caller_in_a_full_shard_waits_for_room_past_ten_minutes`). A new owner counts the ten minutes anew.

## The options

None of these was built anew. The figures are those of the pages that are named.

| Option | What it costs |
|---|---|
| Wait without limit | A stranger who keeps its own share full shuts any shop that calls it, for good. A handler that would make room can also be the one that is kept out. |
| After ten minutes, let others in and go on waiting | The others see and change a half-made state, and the handler then overwrites their changes. A listed error becomes a silent lost update. |
| After ten minutes, let later letters pass | The older write lands last, which was [bug 569](bugs/569-retried-write-lands-late.md) |
| Let it overdraw | Five creators made nodes of 1 GiB abort within 15 s ([bug 357](bugs/357-handlers-outgrow-the-reserve.md)). With a bound on the overdraft, the same question returns at that bound. |
| Drop the limit of a quarter | 200 handlers whose own notes filled the shard never ended, and shut out another creator ([bug 532](bugs/532-room-waiters-deadlock.md)) |
| Reserve room before the first effect | A handler's sizes and targets are unknown until it runs. One can store 30 MB, in any shard. |
| Undo its effects | Others have already seen its trades and writes |

## The choice

The exception stays, and the promises state it. Memory is finite and a handler's needs are not known in advance, so one of three things must give: the handler's end, its object's order, or other creators' service.
The handler's end is the only one whose loss is reported, and that an operator can [mend](mending.md).
