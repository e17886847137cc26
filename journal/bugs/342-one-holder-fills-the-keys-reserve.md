# Bug 342: one holder's keys got all others' keyed requests refused

**Fixed.** Keys have an account of their own, in which one counts for 1 KiB at most (`small_key_bytes`).

**How it showed.** A review of [bug 353](353-a-key-forgets-its-outcome.md) sent 150 keyed events at once to one creator's object, in a shard that was a third full. Each had an effect,
slept and returned 20 KB. Every keyed request to any other creator's objects in that shard then got `overloaded`, and would have for a day. The same happened with small outcomes alone,
if one holder had taken its share and the operators' objects then grew. 62b93f0 had no budget for a shard, so it served these, or ran out of memory.

**Cause.** A holder's share is checked when a key is claimed. Results that come later, or other memory that grows later, can leave the keys with more than their whole room.

**The first fix.** A holder whose keys take under a 32nd of the budget is admitted from a further quarter, in which no holder counts for more than that 32nd (`has_memory_for_key` in `owner/budget.rs`).

| Other ways | Why not |
|---|---|
| Leave what a holder has beyond its share out of the total | A creator has a holder for each game server, so nothing would bound the sum |
| Count by creator | A stored key does not say whose it is |
| Answer `partial` sooner | That takes a result from a caller whose change stands, and does nothing for small outcomes |

That left each other holder a 32nd of the budget, and seemed the best that could be had.

**The whole fix.** The keys' room was what other memory left of the budget, plus a quarter. So it could shrink below what one holder had rightly been given, and no key may be dropped. It is now one budget,
whatever else the shard holds, and is shared by the usual rule: the first holder may take three quarters, and the next three quarters of the rest. The further quarter and its rule are deleted.

**Tests.** `one_creators_late_results_leave_room_for_keys_to_the_others_objects` and `one_holders_small_outcomes_leave_room_for_others_keys_when_the_operators_objects_grow`,
in `crates/sim/tests/stories/budget.rs`.

**Cost.** A lone holder's keys may take 0.75 of a budget, where they took 0.94. In a shard that objects have filled, all keys may take one budget, where they took half. Their most in any shard falls from 1.5 to 1.

**Independent review of the first fix.** By reading, the further quarter only admits requests that were refused before, and no holder counts in it for more than its part. No fault was found.

A second review had 30 more holders send keys to such a shard. It grew by under a third of its budget, and each key that was admitted gave its outcome again after a failover
(now `many_holders_keys_stay_within_their_reserve_and_keep_their_outcomes`).
