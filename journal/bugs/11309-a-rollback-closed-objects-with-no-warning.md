# Bug 11309: a rollback closed objects or revived barred handlers, with no warning

**Fixed.** Two testers found it on real processes. The second half was K19.

**How it showed.** A rollback to a lower `state_version` closed a callee, and 454 paid handlers ended half-way in ten seconds. Another went back to a version of 0.2.0 whose handlers are barred. Both printed only "rolled back".

**Cause.** The script's home asked neither question. A deploy of the older file closed the objects in the same way.

**Fix.** The home refuses a rollback or a deploy that lowers `state_version`, unless it is forced, and says what would close. It also refuses a rollback to a version that has a barred handler.
That check is too slow for the core, so the rollback waits for `searches.rs`. A first form refused every old version that may wait, which broke sound rollbacks.

The mark of force travels in `replaces`, so that every format can carry it. An owner of 0.4.0 answers `invalid` to it, and needs no force.

**Test.** `a_rollback_or_a_deploy_that_would_end_paid_callers…`, in `stories/paid_crowds.rs`.

**Cost.** The home does not know whether any object has upgraded, so it also refuses where none would close. Programs that lower a `state_version` must now ask for that.
