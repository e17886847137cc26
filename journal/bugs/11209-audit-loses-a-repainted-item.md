# Bug 11209: `audit` lost an item that had been packed before

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** The trail of `chair#SERIAL.NEW` ended with a burn at its next packing.

**Cause.** Names were matched by prefix, and packing replaces what follows the dot.

**Fix.** The wanted name is cut to its first serial.

**Test.** `audit_follows_an_item_by_any_of_its_names`, in `http/archive_folder.rs`.

**Cost.** None.
