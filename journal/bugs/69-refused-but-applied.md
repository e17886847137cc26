# Bug 69: `token` said `refused`, and Python said `denied`, of a change that applied

## How it showed

With the nodes paused, `token rotate` ended in `refused`, and applied when they went on. In Python, a purchase's first try timed out, the token
was rotated, and the second try's 401 was raised though the buyer had paid.

## Cause

Both told the last try's error, which says nothing of an earlier try.

## Fix

Once a try may have arrived, both tell only the key's outcome or `timeout`. A 401, a passing refusal, an answer that is cut short and a
proxy's error are not the key's outcome. In Python, neither are `expired` and a bad certificate. The command line also tries the next node after
a 429, 503 or 504.

Losing every command's answer then showed more:

| Command | Fault | Now |
|---|---|---|
| `deploy`, `failed`, `drain`, `token`, `scripts --delete` | They named no key, so running one again could undo a rollback or retry a send twice | They take `--key`, and a `timeout` names it |
| `failed --retry` or `--clear` of all | A lost later request was `partial` | It is `timeout`, and [its key](371-key-of-a-whole-list.md) settles the run |
| `load` | It said "0 of 1 objects were created" of one that was | It counts those in doubt, and exits with 3 if there are any |
| `delete` of a script's own id, also in the Rust client | It deleted the script, and said `invalid` | The id is refused first |
| Python's `make_token` | Its error had a key that it could not be given | It takes `key=` |

## Tests

`a_change_whose_answer_is_lost_is_in_doubt_or_gets_its_real_outcome` in `crates/cli/tests/http/commands.rs` loses the answer of each command that
changes something over HTTP, and `doubts.rs` beside it of each that uses the binary protocol. `restore` cannot be resumed, so its test loses answers for two seconds and expects the whole world.
`LostAnswers` in `clients/python/tests/test_outcomes.py` does so for each Python call that changes something. Each checks that the change applied,
and that the key in the `timeout` gives its outcome and changes nothing more.

## Cost

A deploy from the command line leaves a key for 24 hours. A command can take four timeouts before it gives up. A failed TLS handshake counts as a try that may have arrived.

An independent review tried answers that were dropped, cut short or replaced by the page of a proxy, for making, rotating and revoking tokens and for a Python
write, also with the token ended before the resend. Each call gave its real outcome or `timeout`, and no write or new token was doubled.

A second review read each command against the replies that an owner can give it. It found the deletion above, which
`deleting_a_script_as_an_object_is_refused_and_does_nothing` in `commands.rs` now holds for all three ways in, and [bug 371](371-key-of-a-whole-list.md).

A third gave the ids of a script, of the map and of the tokens to `delete`, `write`, `send`, `failed` and `set-script`, and a script's to Python's `delete`. Each was `invalid`.
It repeated ten kinds of keyed Python change on the command line, and each gave its first outcome. Through ten kills and pauses, 4,230 purchases and 742 commands that minted each applied once.
