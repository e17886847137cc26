# Bug 94: a promised order makes some requests wait for a failed server

**Open.** No fix keeps both promises.

## How it shows

A request needs nothing of a failed server, and yet waits for it, because something ahead of it does. An avatar's second event took
230 to 252 ms behind its first, and 6 to 24 ms for another avatar.

## Why it cannot go

In each case the right answer depends on what only the failed shard knows.

| Who waits | For | If it did not | It ends |
|---|---|---|---|
| An avatar's event | Its earlier event at that object | "Open, then enter" could run as "enter, then open". What the earlier one will change depends on the answer that it waits for | When the earlier one's call has its answer or its timeout |
| A pair's send | Its earlier send | The same. A send that timed out is tried again, and the later one must not pass that | When a try succeeds, or the earlier send is given up after a day |
| A claim's rival | The claim's holder | Both would pass one check, and the last item would sell twice | When the holder's call has its answer or its timeout |
| A count, trade or burn of items that an undecided trade holds | The trade's verdict | The stall may already have told its buyer, so either count could be wrong | With the verdict, or `timeout` at its own deadline |
| A client's request | Its earlier burn or delete of such items | Promise 2 keeps one client's order. The request could see the items, or the object, after the burn or delete that was sent first | After 25 ms, when the burn or delete [gets `conflict`](90-burn-line-spreads-pause.md) |

Failing the earlier request sooner would only move the harm: a slow server cannot be told from a failed one. Running the later
one and undoing it afterwards cannot take back its answer. The first two could pass where the two handlers can share nothing.
But their sends, emits and answers also show the order, and those are all that most handlers do.

A node that is cut off from the others answers its own HTTP callers with `timeout` or `refused`. That is no wait of a bystander: the server that they need is the one that they call.

## Tests

In `crates/sim/tests/stories/needs.rs`, with a shard that stays lost:

- `no_order_makes_a_request_wait_for_a_shard_that_it_does_not_need` shows the first four, and is marked as expected to fail.
- `a_wait_that_an_order_forces_ends_by_the_deadline_of_what_it_waits_for` requires each of those to end, and a trade for held items too.
- `a_clients_events_do_not_wait_for_the_verdict_that_its_burns_need` does so for the last.

It stays, as part of [the rule](../gate.md): what cannot pass waits, until the deadline of what it waits for.
