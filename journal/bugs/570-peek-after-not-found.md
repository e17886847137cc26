# Bug 570: a peek showed an object alive after another read had said `not_found`

Found by an independent tester.

**How it showed.** At 20 ms, in 30 of 100 deletions, a Rust client's read ended in `not_found`, and a `peek` that was already under way then showed the object, up to 26 ms later.

**Cause.** A session replaces an overtaken view by the newer one, which it tells by their versions. `not_found` has none.

**Fix.** A peek that finds the object asks the owner instead, if a read has found nothing since the peek began. To answer `not_found` at once would be wrong if the object had been made in between.

A `get` is not asked again: it is fresh, so its answer held at some moment of the call, and a second try would come after the client's later writes. The manual says so.

**Test.** `a_peek_that_a_not_found_has_overtaken_asks_the_owner` in `crates/client/tests/session/reads.rs`. It fails without the fix.

**Cost.** Such a peek takes a fresh read's two round trips more, and needs the owner.

**Independent review.** On real processes, the first case showed the object alive in none of 100 deletions. Through a gateway, about 13,000 reads were answered beside 1,934 deletions, with joins or failovers. None showed an object after its confirmed deletion, or missed one that was there.
