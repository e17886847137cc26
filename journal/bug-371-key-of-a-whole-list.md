# Bug 371: `failed --key` called its own rerun `invalid`

## How it showed

`lanternfall failed ID --retry --key K` applied. Run again, it said that the key had been used with a different request. So did the same key over HTTP. A brief key from
HTTP was read as another key, and a key of the greatest length left no room for the suffix of later requests.

## Cause

The command first read where the list ended, and put that number into its requests. A rerun read another. Only the longer key that a `timeout` named carried the old one.

## Fix

The first request has no bound, goes under the key as given, and has the fingerprint of HTTP's. The owner's reply says where the list ended, and the key keeps that. The first read and the longer key are gone.

A first try gave the new reply to every request for a whole list. That would have broken Rust programs that match `Reply::Count`.

## Tests

`a_key_for_a_whole_list_gives_its_first_outcome_on_the_command_line_and_over_http` in `crates/cli/tests/http/failed.rs`.

## Cost

The log and backups have one more kind of reply, `CountOfAll`.
