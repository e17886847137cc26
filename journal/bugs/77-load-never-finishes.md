# Bug 77: `load` never finished an ordinary file

**How it showed.** 1,500 objects of 30 KB stopped at 1,115 on an idle cluster, with `overloaded`. Nine more runs got no further.

**Cause.** `load` had 2,000 lines under way whatever their size, and took its own client's `overloaded` for a failure.

**Fix.** It has 2 MiB under way at most, and sends an overloaded line again. It stops only if no line has been taken for a minute.

**Test.** `the_load_command_finishes_a_file_of_large_objects` in `crates/cli/tests/http/bulk.rs`.

**Cost.** None.

An independent review loaded 12,000 objects of 5 to 50 KB while one node was killed and another paused. All were made, once.
