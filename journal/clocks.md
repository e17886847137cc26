# Which clock leases read

A lease is safe, and an age is an upper bound, only if each node's clock runs within 1% of true time and keeps counting
while the machine is suspended.

| Clock | Slewed to correct the wall clock | Counts a suspension |
|---|---|---|
| `CLOCK_MONOTONIC`, which is Rust's `Instant` | Yes | No |
| `CLOCK_BOOTTIME` | Yes | Yes |
| `CLOCK_MONOTONIC_RAW` | No | No |

**A wrong guess:** we first chose `CLOCK_BOOTTIME`, taking slewing to be far below 1%. `chrony.conf(5)` gives its default
`maxslewrate` as 83,333 ppm. With the owner slowed that much, its 250 ms lease lasts 273 ms; with two followers hurried
as much, their 280 ms promise lasts 258 ms. So a wrong wall clock, which we claim to tolerate, could have let two owners
overlap while it was being corrected. We found this by reading the manual pages, and have not reproduced it: no test
slews a real clock.

Telling operators to set `maxslewrate` would have left the default unsafe. Allowing for 10% of drift, the most that Linux can
slew, would have lengthened every failover and shortened every replica's useful life. Instead a node adds the time spent
suspended, `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`, to the raw clock. That is three readings in place of one, a few times
in each turn of the event loop. The scripts' watchdog, which reads more often and guards no promise, uses `CLOCK_MONOTONIC`.
