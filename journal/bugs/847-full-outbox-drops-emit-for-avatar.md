# Bug 847: a full outbox drops an emit for one avatar

**Open.** `an_emit_for_an_avatar_that_meets_a_full_outbox_is_heard_or_missed`, in `stories/messages.rs`, is marked as expected to fail.

## How it showed

In seed 51000672, whose outboxes are tiny, a stream lacked an acknowledged emit and had no `missed`. Only the creator's log told of it.

## Cause

The avatar's shard passes such an emit on to the region as another letter of its creator's. It refuses if that creator has no room left there for letters, as with 20,000 undelivered to the region's shard.
Kept emits take one letter, and are not affected.

## Why it is open

None of these was built.

| Cure | Its price |
|---|---|
| Pass it on in any case | A failed region would take unbounded memory in other shards. |
| Defer the first letter | Two full outboxes could wait for each other. |
| Give the stream a `missed` | That lists the whole region again, so one overloaded creator could keep a game server busy. |
