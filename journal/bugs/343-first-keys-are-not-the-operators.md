# Bug 343: a game server's first keys were not counted as the operators'

Found by an independent review of the fix of [bug 354](354-operators-keys-fill-the-reserve.md).

**How it showed.** A game server's first keyed events in a shard went to an operator's object, slept 500 ms and returned 20 KB each. The later ones got `partial`,
although the operators' keys have no such bound.

**Cause.** Every 100 ms the owner forgot which holders were the operators' unless they had keys in the ledger. A holder has none until its first request ends.

**Fix.** They are forgotten only while no keyed request runs (`measure_records` in `owner/budget.rs`). A new owner cannot tell whose a key is, and takes all that it finds for the operators' until a creator uses them. That now includes the keys of handlers that are still waiting.

**Test.** `a_game_servers_first_keys_are_the_operators_however_long_their_handlers_wait` and `they_are_the_operators_after_a_failover_too` in `crates/sim/tests/stories/budget.rs`.

**Cost.** A busy shard keeps eight bytes for each such holder until its reign ends. If the owner changes while a creator's very first requests wait, they count as the operators' until its next one, as its later ones already did.

**Independent review.** By reading, the sum now goes by the ledger's holders, so one that is kept without keys counts for nothing. No fault was found.

**Independent review.** The change for a takeover was read, and not run. No fault was found.
