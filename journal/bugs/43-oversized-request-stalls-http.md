# Bug 43: one oversized request stalled other holders' HTTP

## How it showed

`PUT /v1/objects/ID/script` with a name of 1 MiB was never refused. At two a second, another game server's writes through that node went from
86 of 86 saved to 0 of 3.

## Cause

`Op::payload_bytes` counted several kinds of request as empty. So the gateway's shared client sent a frame of over 1 MiB, was reset by its
switch, and sent it again.

## Fix

A request is weighed by its encoding unless its kind is listed as fixed in size or counted by hand, so a new kind is safe too. One that is
too large gets `limit`, and is never sent.

An independent review tried relatives of the case on real nodes, and found nothing.

## Tests

`any_request_that_is_too_large_for_a_frame_is_refused_unsent` in `crates/client/tests/session/requests.rs`, and
`a_request_that_fills_its_body_with_a_name_is_refused_before_it_is_sent` in `crates/cli/tests/http/input.rs`.

## Cost

Rare kinds of request are encoded a few more times.

An independent review sent fifteen kinds of oversized request. Each was answered at once, and a bystander's write was not delayed.
