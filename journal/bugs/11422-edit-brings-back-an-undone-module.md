# Bug 11422: an edit after a rollback brought the bad module back

**Fixed.** 0.4.0 has it. A tester found it (`reports-7/edit-after-a-rollback-brings-the-bad-module-back`).

**How it showed.** A shop was rolled back from a bad module. A deploy of its own source over HTTP then took that module again.

**Cause.** A module follows the script that it came from, and that script still had the bad text.

**Fix.** The deploy gets `conflict` if the offered text is later than the live one, and a kept version has had it. `?modules=` then decides.

**Test.** `an_edit_after_a_rollback_does_not_bring_the_undone_module_back`.

**Cost.** A script's description has its modules' digests.
