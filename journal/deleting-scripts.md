# Listing and deleting scripts, and changing an object's

**Problem.** A creator could not see a script that had no object, could never be rid of one, and had to empty and delete an object to give it
other code. Scripts are spread over all shards, and each shard keeps its own logged copy of those that it uses.

| Question | Rejected | Chosen |
|---|---|---|
| Where does a list come from? | An index object for each creator. A deploy would change two shards, and old worlds would need a migration. | Every shard is asked, and each keeps a sorted set of its scripts' ids once it has been asked once. The answer says if a shard is missing. |
| What is a deletion? | Removing the script's object. Shards that had the code would run it for ever, and others could not, so objects would behave by where they lived. | A deploy of a marker. It spreads, frees code and goes into a backup by the paths that deploys already have. |
| Is a changed object a new life? | Yes, as delete and create, which needs no new effect. But it would end a suspended auction half way. | No. Handlers finish on the old code, as after a deploy. Timers and watches name the old script's handlers, so they end, and the new `_init` sets its own. |

A changed object now [keeps its timers, and runs `_init` only if asked](upgrades.md#set-script).

A deleted script leaves about 300 bytes behind, and a listing costs one request to each shard.

## Timers and watches with no script

A deleted script's repeating timers fired, logged and failed for ever, and its watches did so at every change. Cancelling them would have made a delete and a new deploy lose every
`world.every`, since `_init` does not run again. So they stay in the ledger, due and with no alarm (`triggers/scriptless.rs`). The search that hurries failed starts after a deploy wakes them too.
A single timer still fails once, and is listed with its arguments.
