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
| Serve them with the earlier guards, and list them | Chosen |

So the hole stays for a listed object until the operator has moved it, and a restore brings such objects back. A ledger keeps their names in a set that it fills as it loads, so `status` searches nothing and no format changed.
`NAME:main` is in the region `NAME`, so the moved object stays in its shard.

## Where the refusal stands

It is made when a creation runs, and not with the checks of access, which come before the key is looked up. Otherwise a keyed creation that 7cc21189 had applied would be called invalid when it was sent again.

## Tests

Seeds still make such objects, by `Config::makes_bare_names`, since the earlier guards must hold for as long as one may exist. Tests on real processes make theirs as a restore does.
The two marked tests in `crates/sim/tests/stories/avatars.rs` now upgrade their world first, and pass.
