# Bug 11758: a half-upgraded thing could not be reverted

**Fixed.** A tester saw it on real processes. `revert` advised `set-script --init`, which was `denied`.

**Cause.** No change of script was allowed for a thing.

**Fix.** An operator may use `set-script --init` with the thing's own script, while its start is half done and the script has the thing's version.

**Test.** `an_operator_gives_up_a_things_upgrade_after_a_rollback`, in `stories/packings.rs`.

**Cost.** One exception to a thing's rules.
