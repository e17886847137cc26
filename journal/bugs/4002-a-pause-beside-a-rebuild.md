# Bug 4002: among five, an owner's pause beside a rebuild stopped its shard

**Fixed.** A tester of the log showed it on real processes. The guard of [bug 1016](1016-guest-set-back-with-its-memory.md) caused it, so 0.2.0 serves.

A zone of two died. One of them came back on an empty folder or a full disk, and before it had caught up the owner paused for 1.5 s. The shard then waited for the other.

**Cause.** The woken member must hear from those that were there as it paused, but believed only peers with proofs. So it took one that was up for one that had just left.

**Fix.** A peer that has run throughout the pause has forgotten nothing of it. Its answer counts, and so does its word that it has no copy.

**Cost.** None.

**Test.** `three_of_five_go_on_if_their_owner_pauses_while_a_fourth_is_back_with_no_proof` in `crates/log/tests/log/twins.rs`.
