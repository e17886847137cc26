# Bug 79: a creator's 1,001st follow hung the client

## How it showed

`watch` of 1,001 objects of one region printed nothing, and did not end.

## Cause

The owner closed the connection for it, and the client asked for the same follows again.

## Fix

The client applies its holder's limit itself, so the one object gets `limit` and the others go on. The owner's check stays, for other clients.

## Tests

`a_creators_follow_past_the_limit_gets_an_error_and_the_others_go_on` in `crates/cli/tests/http/library.rs`.

## Cost

None.

An independent review tried a creator's `watch` of 1,500 objects, of 1,001 that do not exist, of 1,000 with repeats, of 3,000 in 30 regions, and of 1,000 while
their owner was killed. The first two ended with `limit`, and the others got their views.
