# Bug 72: a `peek` lacked the client's own purchase

## How it showed

After a purchase, 10 of 10 peeks at the buyer showed the old coins. `get` was right each time. After a first fix, a peek still lacked what
the handler had written to a third object.

## Cause

The client noted only the version of the event's own object, and none if the event failed after an effect.

## Fix

An event that was sent marks its avatar as changed at an unknown version. A peek whose bound reaches back to such a mark asks the owner.

A handler that has written, called, spawned, or traded with another than its avatar answers with `Reply::Spread`, and so does one that came
through a failover. A key keeps that. The client then marks every object so. It does the same for a shortcut, and for any error
but the three that mean no effect.

Naming the changed objects in the answer was rejected: every callee would have to pass its own list back, and the list has no bound.
Marking all objects after every event needs no new reply, but would end the use of replicas for any client that sends events.

A gateway's callers share one session, so their events do not mark all objects. Over HTTP a caller gives its own `min_version`.

## Tests

`crates/sim/tests/stories/peeks.rs` has a write, a call and a trade, each with four endings, with and without a key, and through a failover. One
story holds that a purchase leaves other peeks with their replicas.

## Cost

For as long as its bound after an event, a peek at that avatar costs as much as a `get`, and needs the owner. After an event that spread or failed,
that holds for all of that client's peeks. The log and backups have one more kind of reply.

An independent review followed `Reply::Spread` through keys, shortcuts, backups and the gateway, and ran the first inputs again, which also cover an event that destroys its object. It found nothing.
