# Bug 72: a `peek` lacked the client's own purchase

**Partly fixed.** A peek can still lack what the handler wrote to a third object.

## How it showed

After a purchase, 10 of 10 peeks at the buyer showed the old coins. `get` was right each time.

## Cause

The client noted only the version of the event's own object, and none if the event failed after an effect.

## Fix

An event that was sent marks its avatar as changed at an unknown version, and one that fails marks its own object so. A peek whose bound
reaches back to such a mark asks the owner.

The client is not told what else a handler wrote. Two fixes are left to try: the answer names the objects that the handler changed, or
says only that there were some, and the client's peeks then ask the owners for as long as their bound.

## Tests

The first two stories in `crates/sim/tests/stories/peeks.rs`. The marked one is `a_peek_holds_what_the_clients_event_wrote_elsewhere`.

## Cost

For as long as its bound after an event, a peek at that avatar costs as much as a `get`.
