# Bug 11504: a feed's first run forgot where it had begun

**Fixed.** A tester of the connectors found it.

**How it showed.** The first `feed --post --cursor FILE` was stopped inside its first page, because the service was down. The feed then dropped entries. The next run skipped eight of ten, said nothing, and exited with 0.

**Cause.** No cursor was written until a page was done, and no cursor means "the oldest".

**Fix.** A run with no cursor's file writes one before it gives out its first entry. The next run then gets `expired`. It costs one sync.

**Test.** `a_feeds_first_run_saves_where_it_began_before_it_posts` in `crates/cli/tests/mistakes.rs`.
