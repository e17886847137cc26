# Bug 2401: a call's offer spent the items of a later object of its caller's name

**Found by** a review of [bug 1414](1414-offer-spent-anothers-coins.md).

**How it showed.** A guard offered 10 coins in a call that timed out, and was deleted. Its creator made another guard under that id. The callee woke, and took that one's coins.

**Cause.** Such an offer was bound only to its caller's id and creator.

**The fix.** It carries the caller's shard's version, in the warrant that avatars' offers use, and takes from no object that was made later. A key's fingerprint leaves the warrant out, or a second try would count as another request.

**Tests.** `the_offer_of_a_call_binds_no_later_object_of_its_callers_name` in `stories/paid.rs`.

**Cost.** About 14 bytes for such a call. Offers that are made before an upgrade from 0.2.0 is finished stay unbound.
