# Things and creators' regions

## The problem

Any creator could build in any region and on any avatar. One attached 100,000 objects to a player, and they followed her after a suspension. A player could own
items but no object, so a chair's maker could take it back, and it lost its colour when it was picked up.

## Placing and packing

[Removals](removals.md) has since replaced the seal that refuses, and closed the way to resist that is named below.

Both are trades that the thing's shard coordinates. The entry with the verdict also makes or deletes the object, so no new effect, message or record is needed, and backups settle them as they settle any trade.

| Question | Chosen | Not chosen |
|---|---|---|
| Whose verdict? | A handler's, which is answered as soon as it is saved | A transfer's. That waits for a third commit, and its stored outcome has no room for the item's new name. |
| How does the shard learn the script? | The first `Prepare` gets `Describe`, as for any unique item. The request then starts again, and waits for its script as a creation does. | Reading the avatar costs its whole inventory. Trusting the client would let a game server choose the code. Waiting for the script with the item on hold would keep it from other trades. |
| What if the thing changes during the vote? | The packing starts again, with the thing sealed | Closing the object cannot be undone if the owner is full. Ignoring the change would lose an acknowledged write. |
| Where is the owner kept? | In the id | A field would need a new format for rows, views and backups. |

The first build only tried again, 16 times, so a script that changed `saved` in every round trip kept its packing out for good.

| Against a maker who resists | Verdict |
|---|---|
| Park the thing's events and timers, as a start does | Not built. Sleepers that wake, plain writes and incoming gifts do not pass that door. |
| Rest the maker's whole queue | Not built. An owner whose shard is slow would delay all of that maker's other objects. |
| Seal from the first try | Not chosen. A quiet thing needs no seal, and an unreachable owner would make its script fail for nothing. |
| **Seal from the second try** | Three places refuse: the check of a new state, `can_exchange`, and the door of `world` calls. Each has a path for errors already. |

A handler that is half done is waited for, as by a delete. A delete ends a holder that has turned it down a minute before, but a maker can queue holders of 59 s each. So for a thing, the minute counts from the first refusal by any holder.
A vote can come between two slices of a long turn, so the verdict then waits for that turn's end.

The thing's own item is guarded in `can_exchange`, through which every trade, transfer and burn passes. A packing leaves that item out of its reservation, since nothing else can take it.

Seeds 3, 7, … 199 placed 94 things, packed 61 and began 47 packings again. A planted mistake, which left the object behind when its item was renamed, was found by `things` in 11 of the first 25.

Stories found these planted mistakes: a seal that refuses nothing, a seal that outlasts its packing, a minute that never ends, a verdict amid a turn or one that ignores a new `saved`, a replay that takes a thing's id with no note, and a hidden attachment's view or emit in a stream.
None found a proof of plain code that takes `self.owner` for nil. The seeds do not draw the hiding of attachments.

**A way to resist that is left.** A maker can give the owner 2^53 - 1 of her goods, and put one more in the thing. The packing then gets `limit` until a game server burns the owner's, or an operator names another holder.
A bound on the thing's counts would not help, and burning the thing's goods at any `limit` would lose those of an owner who is merely full.

## Cost

`scripts/measure-things`, with a debug build, four nodes on eight cores of a busy host, and folders in memory. Each figure is all servers' CPU for one request over HTTP batches, in µs: the median of 9 or 18 rounds of 1,000, and their range.

| Kinds that the player has | Purchase | Place | Pack | Pack with a new `saved` |
|---|---|---|---|---|
| 30 | 68 (56-99) | 125 (90-168) | 102 (72-155) | 108 (92-126) |
| 2,000 | 95 (79-120) | 161 (127-211) | 142 (124-166) | 149 (139-175) |

So a placing costs 1.7 to 1.8 purchases, and a packing 1.5 to 1.6. A placing has one more round trip, which asks for the item's properties.

## Ids across the upgrade

The first build let scripts name any id with a `~` at once. A handler that had caught 0.3.0's refusal of one, as any does that tries a player's text as an id, then took another path in its replay and ended half done.
Scripts now get that same refusal until the finish. Afterwards each use of a thing's id leaves a note, and a replay with no such note gets the refusal.

## Creators' regions

A creator's regions bound only where it makes objects, so `Principal::reach` hides them from the checks that were written for game servers.
The first design spared tokens with no regions. That left every player open by default, so no creator's token attaches anything once the upgrade is finished.
A suspension is not logged in a shard, so each stream filters by the node's list. A listing passes only a step's share of hidden objects at a time.
