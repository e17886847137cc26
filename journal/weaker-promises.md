# Where the manual promises less than 62b93f0's did

An independent review read the changed lines of `docs/promises.md` and of the pages on scripts, HTTP, clients, commands, limits, operations, disks, security and the architecture.
The five promises keep their words, as does "Limits on a client's order". The rules for watches, backups, two bad disks and hidden pauses are stronger.

## Weaker, as a rule or a known issue

| 62b93f0 | Now | Bug | Can the old promise be kept? |
|---|---|---|---|
| A shard serves while three members are up (P25) | Three that have restarted wait for the fourth, or for an operator's word | [11](bugs/11-two-old-disks.md) | Yes, but two old disks then lose changes. See [lost disks](lost-disks.md) |
| Only a clashing claim makes a handler wait (P22) | The gate does too, with no field in common | [174](bugs/174-bystander-waits.md) | Not together with P28 |
| "Count, call, return" delays no one | Its client's later events for no avatar wait for a failed callee's failover | [380](bugs/380-question-delays-its-client.md) | Not together with P9 and P28, even for events that share no field with it |
| A handler that has had an effect runs to its end, within its creator's quotas (P32) | It also ends if a shard's budget has no room and it cannot wait: the waiters hold much memory, it has kept others waiting for ten minutes, the share is another creator's, or its write or call might land after a later one of its object's | [357](bugs/357-handlers-outgrow-the-reserve.md) | Exempting such handlers made nodes abort. They now wait for room |
| Handlers that check, trade and record run side by side | Some that hold a view of a busy object go one at a time, and a crowd gets `overloaded` | [525](bugs/525-a-busy-view-starves-a-stall.md), [536](bugs/536-a-door-serves-one-at-a-time.md), [544](bugs/544-own-writes-starve-a-stall.md) | The release could act on an older view. Only shapes that the code shows to be safe run side by side again |
| A write after a second look is served | Some such code is [refused at deploy](check-of-sleeps.md) | [533](bugs/533-loops-and-computed-keys.md) | Only for more shapes. The release took any copy for a look, and lost updates |
| After a minute the old code serves an object that waits for `_upgrade` | Handlers that would wait are then held for up to five minutes | [311](bugs/311-upgrade-holds-events-for-a-failed-server.md) | Only if the upgrade may never come |

The waits of bugs 86, 89, 92 and 355, the lines of bug 17, and the rests of bugs 26, 32, 60, 61, 381, 462, 501, 523, 528, 545, 551, 552, 555, 560, 561, 565 and 571 are admissions about what the release's manual left out or promised wrongly.
Of those, only 89 and 92 are still known issues, as is 380 above. [The list of bugs](bugs/README.md) has each one's state.

This table also had rows for bugs 93, 140, 173, 310, 362, 422, 567, 572 and 581, which are fixed. A circle of later calls still raises `conflict`, as does a call back whose lock is taken, but [at once](circles.md).
A backup still holds up every change, for [one short freeze](logged-cut.md).

## Weaker, and recorded only as a fix's cost

| 62b93f0 | Now | Bug | What the journal shows |
|---|---|---|---|
| A handler that has had an effect runs to its end (P32) | One whose script is condemned ends half-way, even if the crash was not its script's fault | [132](bugs/132-poison-spreads.md) | Why its code cannot be run again. `docs/promises.md` names the exception. `condemned.rs` has its marked test |
| The same | Deleting an object ends its sleeping handlers with `not_found` | [58](bugs/58-deleted-sleepers.md) | They blocked their creator for up to 30 days |
| A resend gets the first answer, which is the handler's (P4) | It still gets the first answer, but that is `partial` in place of a large result if the shard is full | [353](bugs/353-a-key-forgets-its-outcome.md) | Why room cannot be set aside |
| A burn or delete waits for a trade's verdict | With a request behind it, it gets `conflict` after 25 ms, also with no fault | [90](bugs/90-burn-line-spreads-pause.md) | The wait broke promise 5. The changelog has the step |
| A `peek` needs only a replica | After the client's own event it may need the owner | [72](bugs/72-peek-lacks-own-purchase.md) | P15 requires it |
| A cut-off node serves its replicas | It takes no token after 1 s | [40](bugs/40-revoked-token-at-new-node.md) | It cannot know of revocations |
| A shard is founded once its four members are up | A world needs all its founders | [3](bugs/03-shard-founded-again.md) | The old rule founded shards twice |
| Quotas are for each creator | A shard also has a budget, which can refuse growth and drop watches as `stale` | [52](bugs/52-memory-outside-quotas.md) | The quotas together killed nodes |
| `table.remove` is never refused | It is, if its element has changed unseen | [26](bugs/26-lost-updates.md) | It lost updates |
| An offer with `want` ends at the handler's own draw (P35) | Also at a callee's, or a call's timeout | [36](bugs/36-losing-rolls-are-free.md) | Losing rolls were free |
| Any id may be an avatar | Only the operator's bare names | [39](bugs/39-game-token-spends-any-object.md) | A game token could spend any object's items |
| A restored object's creator sees its transfers | Only operators do, if a release wrote the backup | [46](bugs/46-new-creator-reads-old-transfers.md) | The cost of keeping an earlier object's transfers private |
| `conflict` means that `if_version` did not match | Or that an undecided trade may have ended that version | [506](bugs/506-if-version-passes-a-purchase.md) | It matched after an answered purchase |
| `world.destroy` may come anywhere | Before any effect, a wait after it with work left raises `invalid` | [523](bugs/523-removal-cuts-a-handler-in-half.md) | That work was never done. The changelog has the step |
| A delete fails only if its object holds items or is trading | It gets `conflict` for up to a minute while handlers are half done, and each new try needs a new key | [523](bugs/523-removal-cuts-a-handler-in-half.md), [575](bugs/575-busy-object-is-never-deleted.md) | It cut handlers between a debit and its credit. The changelog has the step |
| A turn may count its own items as often as it likes | A long turn's second count raises `timeout` once transfers have outdated it ten times | [553](bugs/553-count-changes-inside-a-turn.md) | The two counts differed, and runs without limit held up other events |
| A read waits only for the other object | A new object's reads first wait until it is saved | [550](bugs/550-a-child-reads-half-a-turn.md) | They missed the turn that made it |
| A Rust `get` never goes back, even if the id is deleted (P13, P14) | One that is under way when another read says `not_found` may still find the object | [570](bugs/570-peek-after-not-found.md) | `not_found` has no version, and a second try would come after the client's later writes |
| A send waits only for its pair's earlier ones | While a returned send finds its sender's lists full, that creator's later sends between the two shards wait | [555](bugs/555-waiting-send-vanishes.md) | Such sends were lost, and lists without a bound could fill a shard |
| A Python `watch` is endless | It raises `denied` if its object goes back to an earlier version | [566](bugs/566-python-watch-outlives-a-restore.md) | It fell silent after a restore |
| Later sends wait for one that is tried again | Not those that have begun, nor once it sleeps | [504](bugs/504-a-send-passes-a-retry.md) | The release let them pass in more cases |
| Cancelling a timer ends its retries | A try that is past its first turn still goes on | [503](bugs/503-a-cancelled-timer-is-retried.md) | The release went on to further tries |
| `#` is Luau's | A table with gaps and with tables as keys may give another border | [130](bugs/130-length-of-table-with-gaps.md) | Replays differed |

A write or call may now pass an earlier send to the same object ([bug 141](bugs/141-slow-creator-blocks-a-channel.md)). The release kept that order, but did not promise it.

## Weaker than at 55f7dd3a

The five promises keep their words.

| 55f7dd3a | Now | Page |
|---|---|---|
| A script may use its creator's object that has a bare name | It gets `denied`. The changelog has the step | [Bare names](bare-names.md) |
| A shard serves while three members are up | It also waits if three are absent or have restarted without catching up. The page on operations said so, but an owner that had stayed up went on | [Five voters](five-voters.md) |
| Two bad disks are mended once two other members are up | With five members, all three others must be up | [Five voters](five-voters.md) |
| A leaf may read other objects | For a caller that has made changes, only if its script has no write, call or trade. Otherwise such callers go one at a time | [640](bugs/640-leaves-that-read-their-callers-conflict.md) |
| A deploy takes an update in place, or a letter, after a sleep | Not if it rests on an old read. Some right code is refused too | [The check of sleeps](check-of-sleeps.md) |
| An event that fails after an effect is listed | Not one that has let go for its only effect and times out, though that may never land | [702](bugs/702-a-success-is-listed.md) |
| A refused write or call sets `had_effect` | It does not, so that handler is not listed | [Half-done handlers](half-done-handlers.md) |
| A creator's bytes have no rate | While messages are late it can be held to 64 KiB a second in a shard | [355](bugs/355-large-values-take-the-cores.md) |
| A backup can double an owner's memory | Its snapshots too, and for a minute after the command is killed | [The logged cut](logged-cut.md) |
