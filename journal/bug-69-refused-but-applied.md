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

## Tests

`a_change_whose_answer_is_lost_is_in_doubt_or_gets_its_real_outcome` in `crates/cli/tests/http/commands.rs` loses the answer of each command that
changes something over HTTP. `LostAnswers` in `clients/python/tests/test_outcomes.py` does so for each Python call that takes a key.

## Cost

A command can take four timeouts before it gives up. A failed TLS handshake counts as a try that may have arrived.

An independent review tried answers that were dropped, cut short or replaced by the page of a proxy, for making, rotating and revoking tokens and for a Python
write, also with the token ended before the resend. Each call gave its real outcome or `timeout`, and no write or new token was doubled.
