# Bug 7300: a write with the version of a spawn's view got `conflict` with no rival

**Fixed** before any release had it. Found by running the same scripts on 0.3.0 and on the fix of [6207](6207-a-read-of-a-spawn-keeps-a-failed-turn.md).

**How it showed.** A handler spawned two objects, read both, and wrote each with its view's `if_version`. The second write raised `conflict`, so the handler ended half-way.
So did a single write after a sleep, a call or a trade. And a loop that spawned and read 150 objects got `limit`. All of these follow the manual of 0.3.0, and work there.

**Cause.** A turn now answers a read of its own spawn, with a version that the object never has. Only a write that ended the same turn got the real version in its place.
The read also no longer ended the turn, so the limit of 100 spawns in a turn covered the whole loop.

**Fix.** The handler keeps both versions of its latest 100 such spawns, and logs them with each turn. Each of its writes looks its `if_version` up there.
A read that follows more than 50 spawns ends the turn, so a loop of equal batches never meets the limit. Format 8 cannot store the versions, so until the finish every such read ends the turn, as in 0.3.0.

| Other ways | Why not |
|---|---|
| Give the object the version that was shown | A version is the revision of its change, which says when that is saved |
| Let the target take any version below its first | It could be that of an earlier object with the same id |
| End the turn in scripts that mention a version | Bug 6207 would stay in those |

**What is left.** A later view has a higher version than the first, though nothing has changed. The changelog says so.

**Tests.** The last two in `crates/cli/tests/bugs/uses-of-a-fresh-spawn.test.luau`. Six of their eight cases failed before.
