# Bug 558: three kinds of a release's suspended handler ended half-way after the upgrade

Found by an independent tester, on real processes. Each had paid a coin and was asleep at the upgrade. Each failed every time, from folders and from a backup.

| Release | The handler | Cause | Fix |
|---|---|---|---|
| 62b93f0 | Called a handler that draws, and traded under an offer with `want`. The trade was `denied`. | [Bug 36](36-losing-rolls-are-free.md)'s fix spared a release's handlers only its rule for timeouts. | No callee's draw counts for them (`hear_of_draws`). |
| 0.1.0 | Spawned an object and read it, which raised `not_found`. | [Bug 505](505-spawned-view-has-version-0.md)'s fix took away the made-up view, and does not end these handlers' turns. | They get that view again. Ending the turn would freeze tables that they keep. |
| 0.1.0 | Had stored a constant that its script drew from a seed. Its replay took another path. | The top-level code ran with today's generator. | It gets the first one when it is loaded for such a handler. |

**Test.** The first three in `crates/cli/tests/upgrade/old_rules.rs`, on backups that those releases wrote. Each failed before the fix.

**Cost.** Those handlers keep bugs 36 and 505 until they end. No format changed.

**Independent review.** On real processes the three cases and their controls finished, from folders and from backups. Nine worlds from the three releases were whole after an upgrade or a restore. No new shape was tried.
