# Bug 41: a revoked token went on minting through an open bulk load

## How it showed

A holder opened `POST /v1/objects` and sent a blank line now and then. 70 s after the revocation, the request made an object with a million coins.

## Cause

The gateway checked a token once, when the request's head arrived. Any other slow body could outlive its token by 30 s.

## Fix

The token is checked again after each chunk of a load, and after any other body has arrived. Owners check each line too, since
[bug 40](40-revoked-token-at-new-node.md). The load stops with 401, and says how far it read.

An independent review tried relatives of the case on real nodes, and found nothing.

## Tests

`a_request_that_is_open_does_not_outlive_its_token` in `crates/cli/tests/http/revoked.rs`.

## Cost

One look in the list of revocations for each body or chunk.

An independent review revoked a token under an open bulk load, deploy, request for a token and three kinds of stream. All ended.
