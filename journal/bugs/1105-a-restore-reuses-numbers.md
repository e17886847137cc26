# Bug 1105: a restored world gave out versions and stays again

**Fixed.** A tester of the creators' reports found it.

An `if_version` from after the backup matched in the restored world, and overwrote a balance. An ended stay was taken as the present one.

**Cause.** A restored shard counted on from the backup's revision, which the old world had long passed. Stays, lives, failures and unnamed timers are numbered from it too.

**Fix.** The revision leaps to the time in microseconds. If the clock is behind the backup, it leaps by at least 2^40. An object's making was counted back from its version by 32 bits, which a leap breaks, so a restored object stores that version whole.

A leap by a multiple of 2^32 would have needed no new field. But two restores within 71 minutes would then share their numbers.

**Cost.** In a restored world versions take eight bytes. Every object has one more field in memory, so its row takes 104 bytes in place of 96. Clients cannot tell a restore by a lower version. A cluster that is still in format 7 does not leap.

**Tests.** The first two in `crates/sim/tests/stories/continued.rs`.
