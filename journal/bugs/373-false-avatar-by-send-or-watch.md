# Bug 373: a game token turned a script's sends and watches on a creator's object

**Fixed** by [refusing such names, and keeping scripts from those that exist](../bare-names.md), which closes what this page says is left. It matters only where an operator has made a bare name for a creator. Found by an independent review of the fix of bug 39.

## How it showed

A game server named such an object as `avatar`. A handler that watched `event.avatar` was then shown its private fields, and copied them to public ones. A handler that sent to `event.avatar`
reached it with an `event.from` of its own creator, which the token cannot give to its own events.

## Cause

The fix of [bug 39](39-game-token-spends-any-object.md) checked only the uses that have an answer.

## Fix

| Use | Check |
|---|---|
| A send | It has the mark that a call has, so the receiver refuses it and it goes on the sender's list |
| A watch | Its handler's name is kept with `#avatar` after it, as a timer's is with its number. Such a watch finds no object but the operator's |
| A letter in a backup, and a refused send on its list | The same suffix, so a restore or `failed --retry` sends it with its mark. The list does not show it |

The name goes through logs, snapshots, splits and backups with no new format. Reading the target before the watch is set was rejected, since `world.watch` would then wait and fail.

## What is left

An id that the handler keeps in its state or a timer, or passes on, is plain text to the next handler. **No fix is left to try** that keeps the programs which 62b93f0 documents.

A check could stand at the event, at the later use, or where the object is made.

| Where | What came of it |
|---|---|
| At the event, by asking the avatar's owner or a list of creators' bare names | It cannot be enough. In the second marked test the handler reads a true avatar and keeps its id, and the name is then given to a creator. Asking would also make every event wait for its avatar's shard, against promise 5 |
| At the use: treat every bare id as a named avatar | It was tried, and the first marked test passed. Three others failed, in which a script reads, calls or watches its creator's bare object by its own choice. Sparing ids that stand in the source would still refuse one from the state or `event.args`, which is the same text as a kept avatar |
| At creation: refuse a bare name for a creator | It was tried, and the tests' worlds could no longer be made. 62b93f0 documents such objects, and those that it stored must open whole, so they would keep the hole |

## Tests

`crates/sim/tests/stories/avatars.rs`, across failovers and a restore, with two marked tests of a timer. The simulator's `sends` and `watches` checks require that nothing comes of such a send or watch.

## Cost

The avatar's id once more in a send to it, and seven bytes in a watch of it. The runtime cannot tell where a script got an id. So by naming a creator's bare object, a game server also stops
that handler's own send to it or watch of it, as it already could a call. The send stays on the list, where no retry delivers it, and the script is told that the watch is lost.

## Independent review

A watch of an avatar outlived `set-script`, and stayed blind to a false one. Its target was then made three times, as the operator's, a creator's and the operator's, and only the creator's was hidden.
By reading, the mark on a send changes neither its line nor its order. No new fault was found.

**Independent review.** On real nodes, a refused send to a false avatar was retried before and after a restore. It was not delivered, and the list showed its handler without the mark.
