# Removals, seals, and the goods in a thing

## The problem

Testers found eight bugs in packing and withdrawing (11700 to 11707). Packing had borrowed a delete's rules, its steps lay in five files, and each step chose its own queue and deadline.
No option below was measured. They were weighed by reading, and only the chosen ones were built.

## One set of steps

`front/removals.rs` has the steps of both a delete and a packing. Each step ends the request, waits for something that has an end, or makes progress and goes to the head of the queue.
The end of the wait for handlers is worked out from the arrival and the deadline, so no step changes the deadline.

## The seal

| Option | Verdict |
|---|---|
| Refuse the thing's calls, as 0.4.0 did | It ends paid handlers although the packing may fail. |
| Refuse only handlers that have had no effect | A maker keeps one paid handler looping, and a refused callee ends its paid caller. |
| Undo a turn that meets the seal, and run it later | Not every turn can be undone, and starts cannot wait in that way. |
| **Keep the thing still** | All work on an object passes its creator's queue. Requests and triggers are parked there, woken handlers are set aside, and trades get `Busy`. The three checks that refused are gone. |

A handler that gets no turn cannot end its trade, so the seal makes such trades lapse. The seal lasts a second, which is half of a call's default timeout, and parked letters are reported as moving.

The minute after which a packing ends handlers is still only in memory, so a failover starts it again. A maker cannot cause failovers.

## Passing the queue

Going to the head only when the queue is full was not enough: woken handlers come before all new work, so a script can starve a queue that is nearly empty.
Staying behind the client's earlier requests at the back was not enough either, since a game server nearly always has one at a busy shop. So a packing or a withdrawal takes those requests along to the head.

## Goods

| Option | Verdict |
|---|---|
| **A lower limit on gifts to things** | It saves the tip jar, but each packing still hands a stranger's goods to the owner. |
| Fail a packing that breaks the limits on gifts | The maker could then keep a player from taking a thing off. |
| Burn what breaks either limit | A player with 100 of one maker's items is common, and would lose the hats in her wardrobe. |
| Leave the rest in a crate, or record who put each item in | Either would lose nothing, but is a new kind of object or a new stored table. |
| Refuse strangers' gifts, and burn only what breaks both limits | Built, and taken out. A stranger could make a packing burn a player's goods (11750), and a shop could not deliver to a pet (11753). |
| Burn only the goods of the thing's maker | She may have sold those too, and a stranger can still fill the inventory. |

The first option stands: strangers' gifts stop at half of a thing's kinds, and a packing hands over everything or fails. No rule that burns was found safe, so bugs 11755 and 11759 are open.

## Versions

`_upgrade` runs before `_init`, since the new `_init` may read `saved`. Both run from the timer of `_init`, so the debt is in the log with no new record.
A thing's `_upgrade` keeps the `saved` it began with in its logged arguments, so a packing that ends it loses no earlier change.
An `_upgrade` that fails at once on a placed item is skipped. Having scripts opt in would have left every existing script with bug 11701.
Counting an item without a version as version 1 would have upgraded twice what 0.4.0 packed at a later version.
