# Bug 2406: in a surge, paid handlers' calls timed out while they waited their turn

**Found by** testers of overload, as a known limit, and measured by a new test.

**How it showed.** Forty shops each took a coin, called one bank with `hold = false`, and gave a ticket. At ten times the bank's capacity, 2,116 sales ended half-way with `timeout`, and 147 were whole. No server had failed.

**Cause.** A shard takes scripts' calls even when its queue is long, since they are effects. New sales are refused only once the senders have heard of that, and by then the bank had half a minute of work. A call's 2 s ran all the while.

**The fix.** Four times a second, a shard tells each sender its oldest letter that is in a late queue, or at a gate whose line moves (`front/queued.rs`). For a handler that has had an effect, and for a callee, a call's time counts from the last such word. A callee passes it on to its caller. A silent server gives `timeout` as soon as it did.
Counting from the receipts of earlier letters would need no message, but fails when each of many shards has sent only a few. Refusing sooner cannot help either, since a call's cost is not known until it runs.

**Mistakes in the first try.** It kept only the last word, so a call that had just begun to run lost its time. That cost one sale in 900 on real processes.
It also put off timeouts that a `pcall` would catch. The simulator's check of deadlines objected, rightly: such a script has its own plan for them.

**Tests.** `crates/cli/tests/http/surge.rs` on real processes, and the one about a line that moves in `stories/paid.rs`.

**Cost.** Such a call can take longer than its `timeout_ms`, unless that is 1,000 or less, or it is inside `pcall`. It works once an upgrade from 0.2.0 is finished.
