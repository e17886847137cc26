# Bug 1011: the last founder never rejoined on an empty folder

**Fixed.** A tester of storage found it on real processes. Joiners had replaced the other founders, and the last was down for 45 s. On an empty folder it then waited for `lanternfall found`.

**Cause.** A blank founder knows only the hosts file, and no one wrote to a node that the map counted as down.

**Fix.** The director names its map to each such node, as often as nodes report.

**Cost.** One small message for each node that is down, every 2 s or more.

**Test.** `the_last_founder_rejoins_on_an_empty_folder_after_its_copies_have_gone_to_others` in `crates/sim/tests/stories/growth.rs`.
