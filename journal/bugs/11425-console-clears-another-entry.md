# Bug 11425: the console cleared another failure than was aimed at

**Fixed.** 0.4.0 has it. A tester found it (`console-8`).

**How it showed.** A new failure moved the rows under a resting pointer, and Clear deleted another entry for good.

**Cause.** The list was drawn again every 2 s.

**Fix.** It keeps still while it is pointed at or scrolled. The user's own action then only removes rows.

**Test.** The fourth test of `saved-failures.test.js`.

**Cost.** New failures show only once the pointer has left.
