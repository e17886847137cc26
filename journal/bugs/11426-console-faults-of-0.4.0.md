# Bug 11426: ten smaller faults of the console

**Fixed.** 0.4.0 has it. A tester found it (`console-8`).

**How it showed.** Evict asked nothing. A cleared older page said that there were no failures. The card did not say whose failures it lists, or that a retry had failed again. It offered Retry where none can work, and cut arguments silently. A packed thing's page had a stale list, and the table of transfers did not fit. Clear lost the focus, and a new field lost the selection.

**Cause.** Each had its own.

**Fix.** Each does what its tester expected.

**Test.** `saved-failures.test.js`, `things.test.js` and `places.test.js`.

**Cost.** The inspector reads its region's first page every 2 s.
