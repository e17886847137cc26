# Presence: a numbered stay fences each game server

Every game token could spend for every avatar, and only an operator could make one. A study of 23 jobs that a studio needs found logging in to be a workaround.

## A region's name is no fence

The first design had `PUT /v1/avatars/{id}/region {region, from}`, and checked that the avatar was in one of the token's regions. Suppose that it goes from A to B and back.
A's late write then overwrites what B did, and A's late handover sends the avatar to a server that does not expect it. Keys stop repeats, but not a first try that arrives late.

| Option | Verdict |
|---|---|
| Compare regions only | Fails as above |
| Refuse requests that were stamped before the handover | An HTTP request gets its stamp at the gateway, after any delay |
| An optional fencing number | Unsafe for whoever leaves it out |
| A required one, for tokens with regions | Chosen. Those tokens are new, so no released program breaks. |

A stay's number is its shard's revision, which never repeats through deletions, splits or restores. It is no secret, so the token's regions are checked too.

## Where each check is

- A write, or an event at the avatar or an attachment, is checked by that shard just before it applies, and again after any wait in a line.
- An offer gets a *warrant* when it is admitted: the stay and the token's regions. That is saved inside the offer, so standing offers, suspended handlers and backups keep it with no further code. The avatar's owner checks it before it makes a hold.
- The first version missed an event that had been admitted and then waited behind a holder. It changed the avatar after the handover. The stay is now checked again when a handler that has had no effect ends a turn.
  That is not logged, so a handler that sleeps through a failover goes on as any that has begun.

A handover does not wait for the verdicts of holds. If it did, a failed region would trap its avatars. Any later count waits for them, so the new server never sees items leave.

An `avatar` on an event with no offer was at first not checked, since that costs each touch a round trip. That was [bug 1413](bugs/1413-servers-spoke-for-any-avatar.md). Replicas do not know stays, so a token with regions reads avatars from their owners or its region's stream.

## Checks

A third of the seeds have two careless servers (`workload/border.rs`). With the number ignored for writes and handovers, the `stays` checker's seeds failed 28 of 40. With it ignored for offers, also 28 of 40. Without a mistake, none did.

## Avatars and regions share their names

At first an attachment was any object whose region had a placed avatar's name. A player who signed up as `south` and went to `north` gave that server all of the region `south`.
And a token for `north-*` reached the attachments of an avatar `north-x`, wherever it was.

| Option | Verdict |
|---|---|
| Refuse the name of a region in use | It misses empty regions, and later ones. It is kept to make [bug 830](bugs/830-an-avatar-named-like-a-region.md) rare. |
| Let no pattern cover an avatar's name | Not built. A player could lock a server out of its region by signing up, and replicas do not know who is an avatar. |
| Register regions | Not built. It is one more thing to operate, and players would own the names of future regions. |
| Mark attachments' ids, as in `ada:worn.hud` | Chosen. The id alone decides, so owners, replicas and streams agree, whatever is made later. |

Only tokens with regions, stays and avatars' parts of streams look at the mark, and no release had those. An unmarked `ada:hud` is an object of the region `ada`.
`stories/namesakes.rs` has the tests.
