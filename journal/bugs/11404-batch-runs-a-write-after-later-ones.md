# Bug 11404: a batch ran a write after later ones

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/batch-runs-a-write-after-later-ones`).

**How it showed.** A line that named a store was passed by the next line, in 19 or 20 batches of 20.

**Cause.** `Caller::apply` asked the core for the world's format before it sent such a call.

**Fix.** The gateway checks no format. [The session does](11419-each-caller-checks-the-format.md), in the order of the calls.

**Test.** `a_write_that_names_a_store_keeps_its_place` in `http/batches.rs`, and the case of overlapping calls in `cases.test.js`.

**Cost.** None.
