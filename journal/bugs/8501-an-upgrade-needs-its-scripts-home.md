# Bug 8501: under a new owner, a waiting upgrade needs its script's home

**Open.** It loses nothing, and needs a whole shard to be down.

**How it shows.** A deploy raises `state_version` while a handler of the object sleeps, so the earlier version serves its events. The script's home then loses its quorum, and the object's shard changes owner. Events now time out, until the home is back or the sleeper ends.
By the code, no change of owner is needed if the deploy is a creator's first, the operator's script that it replaces has its home down, and the sleeper runs an older version of that.

**Cause.** Only the home knows which version was the last of the object's `state_version`. The first owner had that from its replica of the script's object, and the new one cannot fetch it. By its code, 0.3.0 does the same unless the new owner's node already has that replica.

| Weighed | Why not |
|---|---|
| Serve with the sleeper's own code | A later deploy may have mended that code, and the mend would be undone without a word |
| Log the serving version's hash with each sleeper, and keep its code in the ledger | It is the cure. It changes the format, and is not built. |

**Remedy.** Bring back three of the home's members.

**Test.** `so_does_its_earlier_version_under_a_new_owner`, in the stories of `code_store.rs`, which is marked.
