# Bug 3301: a holder's count waited for the vote of a handler that waited for it

**Fixed.** Seed 82008949 of the simulator found it, on c8bd443f and 43674cfd.

**How it showed.** An event that counted an object's items twice took 505 ms, and needed no failed node.

**Cause.** Two handlers had their votes from that object, and stood in a line. Their holder counted the same items, and so waited for their verdicts. Only the votes' lapse after 250 ms ended that, and every other count of those items waited too.
An avatar's lane already had a rule against this, and the gate had none.

**Fix.** A waiter drops its vote once its holder's count is held up at one of the trade's parties.

**Test.** `counts-behind-waiters-votes.test.luau`. Other changes had moved the seed's timing before this fix was made.

**Cost.** The waiter asks for its vote again, as it would have after the lapse.
