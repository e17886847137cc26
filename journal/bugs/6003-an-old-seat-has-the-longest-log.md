# Bug 6003: a shard with two bad disks could stall in mid-change

**Fixed.** Nothing was lost. It shows on 0.3.0's log too.

**How it showed.** Among four voters, one member has an empty disk. A second is being seated anew after it lost its disk, and then comes back on its earlier disk, with its old seat. The owner is deposed before the change of members ends. No one was elected again, and `status` named no node to start.

**Cause.** The two sound members took two seats for lost, and stood for a rescue. The member in the old seat had the longest log, so it refused them. It took only one seat for lost, since the other was the later seat on its own node, and no node sends itself word of its disk. So its own campaign was no rescue.

**Fix.** A member notes its own node's disk at each trial, as it does what other nodes say of theirs.

**Test.** `a_member_in_an_old_seat_that_has_the_longest_log_leads_the_rescue` in `crates/log/tests/log/outdated.rs`.

Seed 7300294 of `random_faults_with_two_bad_disks_lose_nothing_and_heal` fails on 0.3.0's log for another reason. There three emptied founders still expect a shard that has moved away from them, and that serves. That was not traced.
