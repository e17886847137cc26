# Bug 373: a game token turned a script's sends and watches on a creator's object

**Partly fixed.** It matters only where an operator has made a bare name for a creator.

## How it showed

A game server named such an object as `avatar`. A handler that watched `event.avatar` was then shown its private fields, and copied them to public ones. A handler that sent to `event.avatar`
reached it with an `event.from` of its own creator, which the token cannot give to its own events.

## Cause

The fix of [bug 39](bug-39-game-token-spends-any-object.md) checked only the uses that have an answer.

## Fix

| Use | Check |
|---|---|
| A send | It has the mark that a call has, so the receiver refuses it and it goes on the sender's list |
| A watch | Its handler's name is kept with `#avatar` after it, as a timer's is with its number. Such a watch finds no object but the operator's |

The name goes through logs, snapshots, splits and backups with no new format. Reading the target before the watch is set was rejected, since `world.watch` would then wait and fail.

## What is left

An id that the handler keeps in its state or a timer, or passes on, is plain text to the next handler. So is the receiver of a letter that a restore or `failed --retry` sends again.
Only a check before the handler starts would close those. That makes every event wait for its avatar's shard, against promise 5, and fails for an avatar that is made later.

## Tests

`crates/sim/tests/stories/avatars.rs`, across failovers and a restore, with a marked test of a timer. The simulator's `sends` and `watches` checks require that nothing comes of such a send or watch.

## Cost

The avatar's id once more in a send to it, and seven bytes in a watch of it. The runtime cannot tell where a script got an id. So by naming a creator's bare object, a game server also stops
that handler's own send to it or watch of it, as it already could a call. The send stays on the list, and the script is told that the watch is lost.

## Independent review

A watch of an avatar outlived `set-script`, and stayed blind to a false one. Its target was then made three times, as the operator's, a creator's and the operator's, and only the creator's was hidden.
By reading, the mark on a send changes neither its line nor its order. No new fault was found.
