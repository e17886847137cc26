# Bug 72: a `peek` lacked the client's own purchase

## How it showed

After a purchase, 10 of 10 peeks at the buyer showed the old coins. `get` was right each time.

## Cause

The client noted only the version of the event's own object, and none if the event failed after an effect.

## Fix

An event that was sent marks its avatar as changed at an unknown version, and one that fails marks its own object so. A peek whose bound
reaches back to such a mark asks the owner.

The client is not told what else a handler wrote. To cover that, every peek of a client that sends events would have to be a fresh read. The manual now
says which changes an event acknowledges.

## Tests

The first two stories in `crates/sim/tests/stories/peeks.rs`.

## Cost

For as long as its bound after an event, a peek at that avatar costs as much as a `get`.
