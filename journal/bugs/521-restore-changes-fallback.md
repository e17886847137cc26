# Bug 521: after a restore, a script's `fallback` was a version that had been rolled back from

**How it showed.** Found by an independent tester, on real processes. Of four deploys, the second and the fourth were rolled back. `fallback` was the first, and in a restored backup it was the second. The console's Roll back picks it.

**Cause.** A backup kept the order of deploys, but of the order in which versions last ran only the first two.

**Fix.** A script's line in a backup has `older`, with the rest of that order. A release's backup lacks it, and restores as before.

**Test.** `a_restored_script_does_not_fall_back_to_a_version_that_was_rolled_back_from` in `stories/whole_restores.rs`, seen failing first.

**Cost.** A script that has been rolled back takes up to six more deploys in a restore.

**Independent review.** On real nodes, 300 scripts each had 2 to 25 random deploys, rollbacks and deletions, and were restored. Both clusters then got the same further changes. They agreed on `fallback`, the current version and `state_versions` at each of eight steps.
