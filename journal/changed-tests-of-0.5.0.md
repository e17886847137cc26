# The tests that changed for 0.5.0

A failing test may be replaced only by one as strict. This is a model-made review, by a model that wrote none of the changes.
It read each test, checker, workload and fixture of 0.4.0 (4b94cf8f) that was changed or deleted. No fixture was.
No mistakes were planted, so "as strict" is a judgement from reading. The review's own repairs have had no second reader.

## Weakened

| Test | What was lost | Now |
|---|---|---|
| `beat.rs`, a light crowd | The limit went from 40 beats to 160. | Twelve seeds, each under 130, and under 90 on average. See below. |
| `growth.rs`, a move that is called off | It took the first seed whose set-up held. | It checks all such seeds of eight, and needs two. |
| `outages.rs`, newcomers to a line | A write now waits ten minutes for a sleeping holder (bug 11304). The test took a timeout at any time before. | None at 599 s, and one by 606 s. It reads the log, since the client has given up by then. |
| `room.rs`, a failover of a held branch | It no longer counted the thanks. | It counts them for each way. |
| `upgrades.rs` | Deploys were forced that need no force. | Those of three stories are plain again. |
| The log's `twins.rs` | Six stories went with format 8, where a twin could serve beside an absent member. | Four are back with the same faults. In two the twin must now save nothing. `sites.rs` has the fifth's case. The sixth needs a twin that serves. |
| The engine's `reach.rs` | It was stricter on changes. But a stored count passed for a read, and a field that the turn had not reported was not checked. | Both fail again. |
| `http/drill.rs` | `audit` could fail for any cause, if it also said "ends at". | That must be the only cause. |
| `keys.rs` | No test stores a short key with its quotes, as 0.3.0 did. | Not mended. It needs a fixture. |
| The simulator's deploys and rollbacks | All are forced, since they lower `state_version` at random. | Left. Stories have the plain ones. |
| `backup.rs`, a stalling node | Two of twelve seeds may now take up to 25 ms, where its one seed had to stay under 15. | Left. It still tells a stall of 150 ms, and [its author found](cost-of-0.5.0.md) the same spread in an earlier build. That was not repeated here. |
| `scripts/budgets.json` | The city may take 3.9% more instructions. | Left, as a recorded cost. Most of it has not been traced. |

**The beats.** Seeds 0 to 11 give 28 to 102 beats on 0.4.0, and eight of them break the limit of 40. So that test passed by luck.
But their mean was 57, and is now 80, where steady beating gives 4,000. That is probably a real cost, and its cause was not found. The new limit does not restore the old level.

## The others

| Test | Verdict |
|---|---|
| `quiet.rs` | As strict. More of the log's class passes, and the same three requests are stalled and counted. |
| `moving_lines.rs` | Changed with the behaviour: a sleeping keeper counts as moving. The knock must still time out where it hears nothing. |
| The rest of `room.rs` | Changed with the behaviour: a holder's send to itself waits, and a sleeper drops its heap. The counts are exact. |
| `script_copies.rs`, `script_homes.rs` | As strict. Three stories went with a fix for bug 11608, and came back unchanged when it was taken back. |
| `interrupted.rs` | As strict. It marks its script as an old one, in place of running in format 8. |
| `paid.rs`, `entries.rs`, `placement.rs`, the engine's `budgets.rs` | Changed with the behaviour, under the same limits or exact figures. |
| `things.rs`, a failed packing | Replaced by a stricter story in `packings.rs`. |
| `http/archive.rs` | Stricter on unknown names. A damaged file may now give rows, but only true ones, and must exit with 1. Trading until there are enough rows leaves the checks as they were. |
| `http/mending.rs`, `stores.rs`, `things.rs`, `upgrade/barred.rs` | Changed with the behaviour. |
| Tests of format 8, its finish and its backups, the aimed seeds' run in that format, and TypeScript's test against 0.3.0 | Rightly gone with [that format](format-10.md). |
| The Luau cases of the gate and reaches, the serial model, the check of things, the attic, the fault harness, `orders.rs`, the clients' shared tables | Stricter. |
| The Rust client's session tests, and the unit tests of memory and the ledger | As strict. |

Some tests that are new since 0.4.0 were changed again. In `packings.rs`, checks that had passed gave way to the marks of open bugs 11756 and 11759, when fixes were taken back. So did one in `records-of-uses.test.luau`, for bug 11001.
The test of a joiner's status on real processes gave way to one of the client's session, and to a check of `status` after each fault of the harness.
