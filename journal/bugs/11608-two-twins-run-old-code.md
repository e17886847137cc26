# Bug 11608: a first use ran old code after an acknowledged deploy, beside two twins

**Fixed.** Two testers showed it on real processes of 0.4.0. Two of a home's four members were cut off, and started again on copies. The twins' side took a deploy. A shard that reached only the first processes then ran the old code, and saved its result.

**Cause.** Two words of four settled a lookup. Both can be of replaced processes, and to those the other two members have only died.

**Fix.** A lookup needs three members' words, or the home's owner. Of any three, one knows of a twin.

**Cost.** While a script's home has lost its quorum, first uses of the script and new objects of it get `refused`, in every shard. Objects that exist go on. No rule can serve those and refuse the twins' case, since the asker hears the same in both.

**Test.** `two_of_a_homes_four_members_serve_no_first_use` in `stories/script_copies.rs`.
