# Goods

A creator could not make a single item. Of 23 jobs that a studio would try, this blocked the most. Operators' mints and burns also left no row in any history.

## Where properties live

| Option | Verdict |
|---|---|
| Ask the minter | Not built. A read would need a third server, which breaks promise 5. |
| A table beside each inventory | Not built. Holds, verdicts, snapshots, views and backups would each need a field, and could each forget it. |
| In the inventory, in place of the count | Chosen. `add` and `remove` carry them, and no stored record changed its shape. |

The price is that an inventory stays one value, which must fit a frame. The design asked for 5,000 unique items of 1 KiB. An object holds 768 KiB, which is 5,000 with about 120 bytes each, or 750 of the largest.
A change of kinds copies the inventory in memory.

A script names a sword without its properties, so someone must add them. The coordinator does that for what it gives. For what it takes, the participant answers `Describe` and holds nothing,
and is then asked again. That costs a round trip and no commit. Properties on the yes vote would save it, but not for a swap through a window, where each leg lacks what the other has.

An item can come back to an object before that has heard the verdict by which it left. Its count is then 2 until that verdict, and the hold has its properties. A follow can show that moment.
The first `remove` changed the count in place, and would have dropped the properties there. That was found by reading, and has a test.

No release allowed `/` or `#` in an item's name, so old worlds need no rule. A release's suspended handler still gets `invalid` for such a name, since its replay must not differ.

## A mint before a trade

A mint that was an effect would take the gate, and a smith would serve one buyer for each round trip. So a mint stays in the draft, the trade reserves nothing for it, and both go into one entry.
A run that rivals have outdated gets the same serial for the same properties, and so finds its vote. Properties that differ from run to run, such as an edition's number or the time, are right but go one at a time.

The guess was that this would be fast enough. It was not: each sale ran twice and kept a coroutine, and the profile of the smith's core was flat. So foresight now follows one mint with plain properties.

Five nodes at 40 ms, on eight cores of a busy host, for 5 s:

| Workload | Offered a second | Answered | Errors | Server cores |
|---|---|---|---|---|
| `forge`, as a draft | 20,000 | 18,440 and 16,932 | 7.5% and 14.9% | 1.89 and 1.97 |
| `forge`, foreseen | 20,000 | 20,099 and 20,007, at a p99 of 189 and 167 ms | None | 1.85 and 1.71 |
| `forge`, foreseen | 30,000 | 21,281 | 28% | 2.11 |
| `smith`, from stock | 20,000 | 19,998 | None | 1.48 |
| `hot-stall`, a purchase | 20,000 | All | None | 1.13, 1.15 and 1.08 |

A minted sale among three costs 1.6 purchases. The peak is little above 20,000, and a smith that reads first or nests its properties is not foreseen.

## Serials

A logged counter repeats after an undone turn has shown a number, and in two restores of one backup. The shard and the reign repeat in a restored world too.
So each reign draws a start of 100 bits and counts up. Serials are unique as UUIDs are, and show how many a shard has minted between two of them.

## Strangers

Goods are free, so the old limit on gifts no longer protected anyone. Marking which kinds were asked for would need state for each item. Instead a gift is refused once its receiver holds 100 kinds of that creator's, however it got them.
An offer used to make every trade of its handler wanted, which would have let one purchase bring thousands of kinds. For goods, only the trade that takes something is.

A kind in `want` lets the shop choose the items, and a second reading found two ways to abuse that.
An order for 500 arrows could bring 500 unique ones of 1 KiB each, which is two thirds of an inventory. So a name in `want` now counts as one kind, whatever its count.
The price is that a pack of over 17 unique items has a gift's limits, unless the offer names them.
And a player who offered a sword and 50 coins for any sword could be handed the same one back. So no offer covers a leg with one unique item on both sides.
Counted items are not netted, since a released wager may take 10 coins and give 20.

- Game servers may discard an avatar's goods. Creators may discard them from their own objects too, or junk would use up their quota.
- A free gift can keep `world.destroy` from succeeding until it is discarded, as a coin could before.
- Searching an inventory now counts towards a turn's CPU, since anyone can make a large one.

## History and checks

Mints and burns are rows with `$supply`. They are listed only when asked for, since released programs take `with` for an id. The history is still a ring, so it cannot prove a world's totals.
The benchmark's audit takes a stream's `mints`.

In a third of stormy seeds two smithies mint, trade and burn across every kind of wait. Their checker caught three planted mistakes within 32 seeds: a burn that was dropped after a trade,
serials from the shard and reign alone, and a hold without properties. A fourth, a serial that was reused for other properties, passed 120 seeds and is harmless, since the trade's terms include the properties.
