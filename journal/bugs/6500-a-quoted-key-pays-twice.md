# Bug 6500: a key in quotes was another key, and `If-Match` was ignored

**Fixed.** 0.3.0 has it. The draft standard for `Idempotency-Key` makes its value a quoted string. A service sent `"refund-7"`, an operator settled that refund with `--key refund-7`, and 100 coins were minted twice.
Of two such headers the second was ignored, and a write with a false `If-Match` applied.

**Fix.** The owner takes the quotes off, so every way in gets the same rule: headers, frames, loads, the command line and the Rust client. It first looks for the key as it was sent, since 0.3.0 stored the quotes.
Until the upgrade is finished it stores them too, or an owner of 0.3.0 would not find the key.
A change with a conditional header, `Content-Range`, `X-Idempotency-Key` alone or two different keys is `invalid` (`gateway/src/unused.rs`).

| Weighed | Why not |
|---|---|
| Take the quotes off where a key is parsed | A resend across the upgrade would miss its stored key, and apply twice |
| Let the gateway first ask whether the quoted key is taken | A read for every such change, and two gateways that disagree about the finish could each use one spelling |
| Refuse quotes | It would turn away the callers who follow the standard |

**Left.** A key of over 256 bytes, with its quotes, reaches the owner as a digest, so its two spellings stay apart. The manual gives that limit.

**Tests.** `a_key_means_the_same_in_quotes_and_one_that_was_stored_with_them_still_settles`, in the stories' `keys.rs`; and the last two in `http/keys.rs`.
