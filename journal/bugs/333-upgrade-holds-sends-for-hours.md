# Bug 333: one long sleep held an object's sends for hours

It came with the second fix of [bug 61](61-upgrade-never-comes.md), and no release has it.

**How it showed.** One run of `rent` slept for eight hours, and a deploy raised the `state_version`. Every new send to `rent` then waited until that sleep had ended,
though it needed a second. So did all later sends from the same objects.

**Cause.** When runs of a handler outlasted draining, its new runs were kept for the new code for up to a day. That cannot tell one long sleep, which would end
with no help, from a stream of them.

**Fix.** That stage is gone from `owner/lingering.rs`. An object that serves on its old code is better than one whose sends stop.
A bound of ten minutes was drafted first. It would have kept the whole stage for the sake of sleeps of five to ten minutes.

**Test.** The one of this number in `crates/cli/tests/bugs/upgrades-come.test.luau`.

**Cost.** Overlapping sleeps of over five minutes keep an upgrade away again, as they do in 62b93f0. That test is marked as part of bug 61.

**Independent review.** `owner/lingering.rs` is again exactly as it was before that stage, and no page still describes it.
