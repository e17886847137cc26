# Bug 6202: a new avatar got a deleted namesake's attachments

**Fixed.**

**How it showed.** `robin` was deleted, and a `login` token made a new `robin`. The newcomer wore `robin:worn.bag`, and took its 500 coins.

**Cause.** Only its id says whose an attachment is.

**Fix.** The ledger counts each name's attachments, and counts them again when it loads, so nothing new is stored. A delete or `world.destroy` of an avatar that has any is a `conflict`.
A `login` token gets `exists` for a name that has any. That covers those which 0.3.0 left, and those which are made after their avatar has gone.

| Other ways | Why not |
|---|---|
| Delete the attachments with the avatar | They may hold items, or have handlers under way |
| Bind each to one life of its avatar | It changes the format, and no existing attachment says which life it is from |
| Refuse the operator's creation too | A load makes its objects in any order |

**Cost.** A creator that makes an attachment keeps players from that name, and holds up its delete, until the operator removes it.

**Tests.** `crates/sim/tests/stories/attachments.rs`.
