# Mending an object whole, and only the one that was read

**The problem.** `revert` and `evict` read an object, and then changed whatever had its id. `revert` also wrote a large store in several requests, and checked only at the last that the object was at rest.
Bugs [11500](bugs/11500-a-command-changes-a-newer-object.md), [11501](bugs/11501-revert-over-an-unfinished-start.md), [11502](bugs/11502-a-left-object-is-half-reverted.md) and [11503](bugs/11503-commands-succeed-without-their-work.md) show how.

## Naming the object

| Option | Verdict |
|---|---|
| `if_version` on the transfer and the delete | An object that keeps changing could then never be evicted. |
| "Made no later than the version that I read" | `made_by` is exact only while an object is under 2^32 revisions old, which a busy shard passes in half a day. |
| The object's `life`, which handlers and trades already use | Chosen. A backup has it too. |

`Op::Guarded` wraps a mend, a transfer or a delete. The owner takes the guard off at admission and checks it in `check_access`, which every request passes each time that it leaves a queue.
A node of 0.4.0 cannot read that request, so these commands wait for the finish. The commands of 0.4.0 work until then.

## Several writes

| Option | Verdict |
|---|---|
| Stage the keys in the owner's memory, and apply them in one entry | A store may have 256 MiB, which would hold the core for seconds. |
| A suspension of the creator, as before | It does not stop sleepers or the operator's objects, and it stops the `_init` of an object that is made again. |
| A `state_version` that no script has | Chosen. The rule that no code runs on another version's state already closes the object, through failovers and backups. Nothing new is stored. |

Each run draws its own such version, and its writes name it, so a run that stalls cannot write into an object that another run has opened.

## An object that is made again

Its `_init` must run first, and may never finish. A second run could not tell that object from a stranger with the same id. A key for the creation would tell, but lasts a day and outlives a second delete.
So the run that made the object deletes it again. If that run dies in between, the next one leaves the object, and names `--overwrite-newer`.

A handler that sleeps does not stop a revert that takes one write and keeps the `state_version`. That is a plain write, which every sleeper must expect, and an object that sleeps in a loop could otherwise never be reverted.
