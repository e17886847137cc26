# Bug 7500: transfers put off a read's `stale`

**How it showed.** Seed 7100143 failed `isolation`. A handler read a busy avatar's items with a bound of 16 ms, where a round trip took 17 ms. It got `stale` only after a second and 39 fetches. With steadier transfers, such a read gets `timeout` after two seconds.

**Cause.** A read raises `stale` after four answers that were too old on arrival. Any answer that showed reserved items set that count back, however old it was, since a wait for a verdict is no missed bound. So the read needed four answers in a row with no transfer under way.
The code was the same in 0.3.0. The rebuilt watches and the engine's short ways had no part in it.

**Fix.** An answer that is too old counts even if it shows reserved items. One that has waited for a verdict neither counts nor sets the count back. An answer that is young enough still sets it back, so a bound that the network can meet is not failed by a run of transfers.

**Test.** `a_count_is_soon_stale_though_transfers_keep_reserving_its_item`, which got `timeout` after 2.1 s. The seed passes too.
