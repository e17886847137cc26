# Bug 11423: a forked child hung in `lf_poll`

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/c-forked-child-hangs`).

**How it showed.** It hung if another thread had been polling at the fork.

**Cause.** The child inherited the reader's lock, held.

**Fix.** A child touches none of its parent's locks, and has a queue of its own for its refusals.

**Test.** `test_a_forked_child_gets_invalid_and_leaves_its_parent_alone_though_that_was_polling`.

**Cost.** A child leaks that queue.
