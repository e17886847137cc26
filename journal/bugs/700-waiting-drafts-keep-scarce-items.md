# Bug 700: drafts that wait keep scarce items from other trades

**Open.** It costs time, and an answer of `timeout` where a trade would have been made or refused. Nothing moves wrongly.

**How it shows.** Twelve handlers each try to give away an object's last pearl, and a thirteenth then holds the object for 3 s. With no holder, one succeeds and eleven hear `insufficient`.
With it, five of the eleven get `timeout`. Seed 50021 found it at 61c46843, with no fault: some twenty trades wanted one object's 10 to 14 coins, and one was first able to reserve its three after 1.95 s.

**Cause.** A draft whose turn must wait, for a holder or in its lane, keeps its vote for 250 ms, so that its next run need not ask again. The items stay reserved meanwhile.
When the vote lapses, the next paused draft reserves them, gets a vote that it cannot use either, and keeps that for 250 ms. So a scarce item serves four drafts a second, and none of them trades.
The time of those who wait for the item runs on. That goes for transfers and other objects' trades too.

**Why it stays.** Dropping the vote of every turn that waits would cost each buyer in a line a second round trip, and a setback. Dropping it only while another trade waits for its items is
the likely fix, but the other side's owner would have to say so too, and a lane asks for all its votes again when its first has lost one. Neither was tried or measured.

**Test.** `rivals_for_the_last_pearl_hear_that_it_is_gone_though_a_holder_comes_between`, in `stories/holders.rs`, marked as expected to fail. It also requires that exactly one pearl moves.
