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

## Independent review

Keys that 62b93f0 had stored over HTTP gave their first counts on the command line, and changed nothing: after the upgrade, a restore and a failover. A retry of 25,200 with the owner killed 80 ms in ran each once.
A clearing of 22,000 was killed with 2,000 left, and 300 more then failed. Its rerun said 22,000 and left the 300, and so did one in a restored copy of that world.
Over HTTP, the key of such a long run gives the count of its first request.
