# Bug 11104: one creator filled the reserve, and no player could be made

**Fixed.** Release 0.4.0 has it. A tester found it on real processes, as `limits-8/one-creator-locks-out-new-players`.

**How it showed.** A creator grew its data inside called handlers. Every node reached 147% of its bound for data, and new avatars and other creators got `limit`.

**Cause.** Work that was under way could fill the node to 50% with lasting data. A creator's share was judged by what it had in one shard.

**Fix.** A creator's data is summed over the node. Its work under way stops short of the avatars' room, and its new handlers are refused at their first wait before that. What it has in the reserve counts against no one else. See [one budget](../one-budget.md).

**Test.** `one_creator_leaves_room_for_others_and_for_players_however_it_grows`, and `a_creator_that_has_filled_its_reserve_is_refused_before_its_handlers_pay`.

**Cost.** A world with one creator holds 30.6% of its usable memory as that creator's data, and no longer 35%.
