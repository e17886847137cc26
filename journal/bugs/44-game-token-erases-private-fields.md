# Bug 44: a game token erased nested private fields

## How it showed

An avatar had `profile = {nick, _banned}`. A game server read `profile`, changed the nick and wrote it back. `_banned` was gone.

## Cause

`owner/access.rs` looked for private fields only in the new value.

## Fix

The write is `denied` if a value that it replaces or removes holds one. Keeping the private fields inside the new value was rejected: a list's
elements have no names by which to match them.

An independent review tried relatives of the case on real nodes, and found nothing.

## Tests

`a_game_server_cannot_erase_a_private_field_with_the_value_around_it` in `crates/cli/tests/http/privacy.rs`.

## Cost

A game server's write walks the avatar's fields once more. It cannot write such a value at all, and the refusal tells it that a private field is there.

An independent review tried to replace, remove and add to values with private fields in maps and lists, by HTTP and the binary protocol. All were refused.
