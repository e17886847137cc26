# Checks of the promises

Each run starts every node as its own process, breaks them under load, records what clients send and get, and judges the record
against [the list of promises](promises.md). An independent review ran and judged them, and wrote none of the fixes. No run was repeated
for a pass, and no check was loosened. The *history check* is a black-box recorder that is kept outside this repository. The *harness* is
[`crates/faults`](../docs/promises.md#the-fault-harness). All runs were on one 32-core host, whose other cores were busy.

## Release 62b93f0

The history check, with seed 202, made 1,334,107 requests through 252 faults. No acknowledged change was lost or doubled. These broke:

| Check | Bug |
|---|---|
| `calls-back-record-for-their-cause`, `offers-respect-claims` | 19, 21 |
| `watches-do-not-repeat`, `scripts-see-what-they-destroy` | 29, 30 |
| `revoked-tokens-stay-dead` | 40 |
| `restore-keeps-the-rules` | 15 |
| `an-avatars-line-recovers` | 55 |
| `peeks-hold-own-purchases`, `new-followers-miss-nothing`, and with another seed `client-follows` | 72, 73 |
| `peeks-are-not-disturbed` | 89 |
| `isolation-behind-sends`, `-behind-an-upgrade`, `-of-other-items`, `-behind-a-burn`, `-of-held-items`, `-from-script-home`, `-during-backup`, `-behind-an-avatar` | 84, 86, 88, 90, 91, 92, 93, 94 |

### What the harness gained

Neither check replaced machines, spoiled two disks, backed up odd values, made starts fail or had a greedy creator. The harness now does, by
option. On the release each shows the bug that it was written for:

| `local` with | Showed | Bug |
|---|---|---|
| `--extras values --kinds calm,kill --restores 2` | Neither backup could be restored | 1 |
| `--nodes 8 --kinds replace-disks-and-boot` | Objects that exist answered `not_found` | 3 |
| `--nodes 8 --machines 4 --kinds replace-disks` | Shards were lost, and their nodes never became ready | 5 |
| `--nodes 4 --kinds two-empty-disks` | The same | 10 |
| `--nodes 4 --kinds two-old-disks` | 85 acknowledged lines were missing from the books, and 68 resends got a second outcome | 11 |
| `--extras hoard` | Requests timed out with no fault, and a backup failed | 16 |
| `--extras starts --kinds calm,kill,pause` | 35 of 137 claims broke: writes and calls applied up to four times, and starts never ended | 27, 60 |
| `--extras sleepers` | Nodes aborted for lack of memory, also after a restart | 52 |
| `--extras trap` | The operator's sends stopped, and the trap could not be deleted | 54 |
| `--extras runaway` | The operator could not delete an object | 57 |

`one-moment` objects to a doctored record, but no backup of these runs was crossed.

Three tries missed bug 3. Long absences of later machines moved the shard back to its founders. And blackouts that began with any other four
machines let the founders found it with no client looking, after which they knew that it had left. So the fault now has one long absence,
starts that machine's fellow founders first, and reads through them.
