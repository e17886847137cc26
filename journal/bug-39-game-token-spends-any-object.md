# Bug 39: a game token spent any object's items

## How it showed

A game server named a creator's vault as `avatar`, and offered its 500 coins to another creator's jar. The trade committed, and the
vault's script never ran.

## Cause

`owner/access.rs` checked only that the avatar was an id. So did the offer that a client sends beside its event.

## Fix

A game server may name only a bare id. Offers beside events have since gone, with bug 91. That alone is not enough, since an operator can make a bare name for a creator, and
only that object's owner knows. So a client's offer from a bare id now carries the operator as `offered_by`, which that owner already
checks for scripts' offers.

A saved handler does not record its caller's role, and that record cannot change. So the second check also holds for operators. They
may still offer from an id with a region.

An independent review found no way to spend another object's items. It noted that an event with no offer can still name a creator's bare object as
`avatar`. That stands: a game server may give any bare name, also of no object, and checking it would make every event wait for another shard.

## Tests

`a_game_server_offers_only_avatars_items` in `crates/cli/tests/http/avatars.rs`.

## Cost

Nine bytes in each `Prepare` of a purchase. A game that kept its avatars in regions must give them bare names.

An independent review went through the table of roles by HTTP and the binary protocol. No offer got through. It found that a game server could still name a creator's bare object as `event.avatar` with no offer.
