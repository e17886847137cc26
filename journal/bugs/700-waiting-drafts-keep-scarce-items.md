# Bug 700: drafts that wait keep scarce items from other trades

**Fixed.** It cost time, and an answer of `timeout` where a trade would have been made or refused. Nothing moved wrongly.

**How it shows.** Twelve handlers each try to give away an object's last pearl, and a thirteenth then holds the object for 3 s. With no holder, one succeeds and eleven hear `insufficient`.
With it, five of the eleven get `timeout`. Seed 50021 found it at 61c46843, with no fault: some twenty trades wanted one object's 10 to 14 coins, and one was first able to reserve its three after 1.95 s.

**Cause.** A draft whose turn must wait, for a holder or in its lane, keeps its vote for 250 ms, so that its next run need not ask again. The items stay reserved meanwhile.
When the vote lapses, the next paused draft reserves them, gets a vote that it cannot use either, and keeps that for 250 ms. So a scarce item serves four drafts a second, and none of them trades.
The time of those who wait for the item runs on. That goes for transfers and other objects' trades too.

**Fix.** A trade that must wait for items *contests* those that have them. For a hold, that is a flag on a repeated vote. A contested trade is withdrawn as soon as its handler waits for anything else.
Dropping the vote of every turn that waits would have cost each buyer in a line a second round trip, though most items are not scarce.

**Test.** `rivals_for_the_last_pearl_hear_that_it_is_gone_though_a_holder_comes_between`, in `stories/holders.rs`. It also requires that exactly one pearl moves.
