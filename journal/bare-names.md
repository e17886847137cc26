# Bare names are the operator's

## The problem

A game server gives any bare name as `avatar`, and only that object's owner knows whether it is one. If an operator had made the name for a creator, the handler's own uses of it were refused.
But an id that it kept in a timer or its state was plain text to the next handler, which then read its creator's private fields for the game server ([bug 373](bugs/373-false-avatar-by-send-or-watch.md)).

That page tried a check at the event and one at the later use. The first misses a name that changes hands, and the second refuses a script's own choice. A refusal at creation had been dropped only
because it ends a documented use. It is now the fix: a fault may cost an operator a step.

## Objects that exist

| Option | Outcome |
|---|---|
| Refuse to open a world that has one | Rejected. Whatever a release stored must open. |
| Rename them in the upgrade | Rejected. Scripts, states, timers and game servers hold the old ids. |
| Give them to the operator | Rejected. They would become avatars, whose items a game server may offer. |
| Serve them with the earlier guards, and list them | Chosen at first. The hole stayed until the operator had moved each, and a warning is no fix. |
| Tell every node the names, and refuse them as `avatar` | Rejected. The list has no bound, is incomplete while a shard is down, and misses ids that were kept before the upgrade. |
| Show scripts only their public fields | Rejected. A private field would silently read as nil. |
| Apply those guards to every bare name that a script uses, and list them | Chosen. It removes a condition and adds none. |

The price is that a script which uses such an object by its own choice gets `denied` until the object is moved. The runtime cannot tell that use from a kept avatar. An object's own id is no exception,
since a game server can name the very object that it touches. Nothing stored is lost: the object serves clients and runs its handlers, a restore brings it back, and letters and watches that a release
stored have no mark, so they still arrive.

A ledger keeps their names in a set that it fills as it loads, so `status` searches nothing and no format changed.
`NAME:main` is in the region `NAME`, so the moved object stays in its shard.

## Where the refusal stands

It is made when a creation runs, and not with the checks of access, which come before the key is looked up. Otherwise a keyed creation that 7cc21189 had applied would be called invalid when it was sent again.

## Tests

The stories in `crates/sim/tests/stories/avatars.rs` make such objects by `Config::makes_bare_names`, and tests on real processes as a restore does. Seeds no longer make any, since every script's step on one would fail.
`a_false_avatar_that_a_handler_has_kept_is_of_no_use_to_a_later_one` got five times `ok` before the guards were widened.
