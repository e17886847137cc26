# Bug 370: a script's keyed call was `invalid` when another handler repeated it

Found by an independent review of the fix of bug 39.

## How it showed

A handler made `world.call(event.avatar, "paid", nil, { key = "prize" })`. A handler with no avatar, such as a timer that tries again, made the same call and got
"this idempotency key was already used with a different request". 62b93f0 gave it the first outcome.

## Cause

The fix of [bug 39](39-game-token-spends-any-object.md) marks a call to the event's avatar in the letter, and that mark was part of the request's fingerprint. Keys that 62b93f0 kept, and letters that a restore
sends again, lack the mark too.

## Fix

The mark is left out of the fingerprint (`owner/keys.rs`).

## Tests

`a_key_of_a_call_holds_whether_or_not_its_callee_was_named_as_the_avatar` in `crates/sim/tests/stories/avatars.rs`, in both orders and across a restore.

## Cost

One copy of the request for each keyed call to an avatar.

## Independent review

A key that 62b93f0 had stored gave its first outcome with and without an avatar: after the upgrade, after a restore, and after its owner was killed.

A known key was answered before the receiver checked that it is an avatar. So a call to a false avatar could get the outcome of the same object's own call, with the same key and arguments.
Its refusal could also be kept under the key, and be given to that own call. The check now comes first, and leaves the key alone. `a_call_to_a_false_avatar_neither_gets_a_keys_outcome_nor_spoils_it` tests both orders.

**Independent review.** On real nodes, a keyed call gave its one outcome with and without an avatar. One to a false avatar was denied before and after the script made the same call by its own choice. Both held after a restore.
