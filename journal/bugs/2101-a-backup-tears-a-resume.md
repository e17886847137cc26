# Bug 2101: a backup held half of a resumption

**Fixed.** A tester of the operator's tools found it on real processes. Restored with `--keep-tokens`, a creator was suspended though the list named no one. A rotation in the same few milliseconds would leave a live token off the list.

**Cause.** The marks came from the cut, and the lists of tokens and suspensions were read after it.

**Fix.** The lists are read before and after the cut, and the cut's marks decide which entries stay. Taking them from the cut's own ledger would need a new message.
A token that is both made and ended between the two readings is in neither, like any that was made after the backup.

**Cost.** Two more reads for each backup.

**Test.** `the_lists_of_a_backup_agree_with_its_marks` in `crates/cli/src/everyday/backup/register.rs`. It tests the choice, and not the race.
