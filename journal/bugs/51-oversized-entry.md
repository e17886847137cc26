# Bug 51: a log entry of over 64 MiB took a shard down

## How it showed

Four objects each repeated a keyed call 999 times, for a result of 65 KB. No write to the receiver's shard succeeded after
that, also after a restart of the cluster. One handler that waited for 2,100 such answers stopped its shard until a takeover.

## Cause

Nothing bounded an entry, and the grid drops a channel that holds over 64 MiB. So the entry was never saved, and each new owner
was sent the same letters. Entries grew in five ways:

| Way | Now |
|---|---|
| Each repeat of a known key logged its outcome again, in one entry | The entry may end after each. Keyed letters wait at their senders while the log is full |
| So did the repeats that had waited for a running key | Those with over 1 KiB are answered one at a time, as the log has room |
| A write logged all of its client's unheard results | Past 2 MiB a session's results are logged as they come |
| Each turn logged the answers that its handler had yet to take | One of over 1 KiB is logged as still awaited. Its letter is in the outbox, so a new owner gets it again |
| Each turn logged all of its handler's open reads and trades | They may have 2 MiB |

## Fix

Those five, and the entry may now also end after each message of a trade, each timer and each request that waited for a verdict.

That alone would not mend a log that holds such an entry, nor the next way to make one. So the log sends any entry of over 4 MiB
in pieces of 1 MiB, which each follower asks for in turn (`log`: `group/pieces.rs`). No entry is too large for the grid.

An assertion on an entry's size was not used. Its cause would be in the log, and would end each heir too.

## Tests

`crates/log/tests/log/pieces.rs`, with losses and with a restart in the middle, and `crates/sim/tests/stories/entries.rs`.

An independent review ran handlers that wait for many large answers while their owners were killed. Each call applied once, and no shard stopped.

## Cost

Two new messages between members. A client with over 2 MiB of unheard results has its events logged although they change nothing.
After a failover, a call whose large answer had come but was not yet taken waits for it again, and may time out. No format changed.
