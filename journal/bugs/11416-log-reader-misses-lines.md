# Bug 11416: a reader of logs missed lines after a clock was mended

**Fixed.** 0.4.0 has it. A tester found it (`admitted-8/log-reader-misses-lines-after-a-clock-is-mended`).

**How it showed.** It got one of six new lines, and `missed` was false.

**Cause.** An earlier process's cursor was known only by lying outside this process's numbers.

**Fix.** A cursor among them must also be the number of a line that this process has had. That keeps the cursor's form, which nodes of 0.4.0 read too. A cursor from before a line that some ring has dropped cannot be checked in this way.

**Test.** `a_cursor_from_a_process_with_a_fast_clock_hides_no_line`.

**Cost.** A search in each creator's ring for each read.
