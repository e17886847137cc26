# Bug 3700: a script's first use failed while two members of its home were down

**Fixed.** A tester who checked a record against every promise found it. With two of six nodes paused, a healthy shard refused to make objects of 5 scripts in 16. 0.2.0 does the same.

**Cause.** A lookup needs the copies of two members, and there were two gaps. The home's owner kept no copy. And the two that were left elected one of themselves, and then said nothing, since their term was later than their copies'.

**Fix.** Every voter keeps a copy, and a deploy is answered once three have it. A later term silences a member only once it holds an entry that was written in that term. A later deploy would have left one with every quorum.

**Wrong guess.** The owner's copy was thought to be all. With only that, 4 of 16 still failed.

**Cost.** A third more memory for copies, at most one shard's budget on each node.

**Test.** `any_two_members_of_a_scripts_home_serve_its_first_use` in `stories/script_homes.rs`.
