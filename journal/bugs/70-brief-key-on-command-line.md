# Bug 70: a brief key applied twice through the command line

## How it showed

A mint under an `lf1-` key, which a timeout over HTTP hands back, minted again when it was resent with `write --key`. And `--key ""` was taken
as a key, so a second, equal mint did nothing.

## Cause

The command line made every key a `Key::Caller`. Only the gateway knew the brief form.

## Fix

One parser, `lanternfall_client::keys`, serves the gateway, the command line and `Call::key`. It also takes the digest of a key that a header
cannot carry, as the Python client does. A command with no key now makes a brief one, and names it after a timeout.

## Tests

`a_key_means_the_same_over_http_and_on_the_command_line` and `a_timeout_names_the_key_that_settles_it` in `crates/cli/tests/http/commands.rs`.

## Cost

A command's change leaves a brief key. A key with a control character, or a space at either end, that was given to 62b93f0 by the command line
or the Rust client is not recognised after the upgrade.

An independent review sent seven kinds of key over HTTP and again by the command line. Each applied once.
