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
