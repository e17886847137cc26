# Bug 39: a game token spent any object's items

## How it showed

A game server named a creator's vault as `avatar`, and offered its 500 coins to another creator's jar. The trade committed, and the
vault's script never ran.

After a first fix, an event with no offer could still name a creator's bare object. A handler that returns `world.read(event.avatar).state`
is safe for every avatar, but it gave the game server the private fields of its own creator's object. The token could also pass a check
with that object's items, and have it written or called in its creator's name.

## Cause

`owner/access.rs` checked only that the avatar was an id. So did the offer that a client sends beside its event.

## Fix

A game server may name only a bare id. Offers beside events have since gone, with bug 91. That alone is not enough, since an operator can make
a bare name for a creator, and only that object's owner knows. So the creator is checked wherever the handler uses that id, which adds no wait:

| Use | Check |
|---|---|
| A read or a count | The view names its creator |
| A trade, with or without an offer | `Prepare` carries the operator as `offered_by` |
| A call | The letter names its receiver as `avatar` |
| A write | Only the operator's scripts can write an avatar, so any other's is refused at once |

A saved handler does not record its caller's role, and that record cannot change. So these checks also hold for operators. They
may still name an id with a region.

Two rules were rejected. Checking before the handler starts makes every event wait for its avatar's shard, against promise 5. Refusing to make
a creator's bare object breaks loads that 62b93f0 took, and does nothing for those that exist.

Sends, watches and ids that are kept for later are [bug 373](373-false-avatar-by-send-or-watch.md).

## Tests

`a_game_server_offers_only_avatars_items` in `crates/cli/tests/http/avatars.rs`, and `crates/sim/tests/stories/avatars.rs`. The simulator's `access`
check requires that no such use succeeds.

## Cost

Nine bytes in each `Prepare` of a trade with an avatar. A game that kept its avatars in regions, or under a creator, must make them again as the
operator's, with bare names.

An independent review repeated a keyed call to the avatar from another handler, which found [bug 370](370-avatar-changes-a-calls-key.md). It also upgraded worlds of 62b93f0 and 76422ca with a
sleeping handler that had written and read a creator's bare object as its avatar, and that finished. The [pass through the roles](../runs/roles-pass.md) found no other way to name one.

Another killed the owner while such a handler slept. On the new owner its read, count, trade, call and write were all `denied`, and its send arrived, which is bug 373.
