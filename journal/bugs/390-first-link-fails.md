# Bug 390: what a client sent on its only link waited 100 ms if that machine failed

**How it showed.** In seed 11322726 of 4ecad20, `isolation` found a write that took 122 ms and needed no failed node.

**Cause.** The client had just started. Its first link opened at 922.9 ms, and its first frames left on that alone. The second opened 1 ms later. The first link's machine was cut off
at 926.5 ms, before those frames had passed it. Later frames took both paths, but stood behind the lost ones until their acknowledgement was 100 ms late.
A client that has lost one link and is dialling another is exposed alike. 62b93f0 has the same rule.

**Fix.** A client sent again what was unacknowledged when its first link opened. It now does so for the second too (`uplink.rs`), as a machine already does when it learns of a client's second way.

**Test.** `what_a_client_sent_on_its_only_link_takes_the_second_as_soon_as_that_opens`, in `crates/grid/tests/grid/local_failure.rs`. Before the fix none of its frames arrived within 20 ms.

**Cost.** When the second link opens, bundles that are on their way go once more, and each channel's window starts again at 32 KB.

**Independent review.** The change was read, and no new case was run. It only sends kept bundles again, as a lost link already does. A second link that flaps resets the window each time, which costs speed alone.
A second review ran 96 uploads of 200 to 800 KB over lines of 1 to 4 Mbit/s, with the second link let through 20 to 700 ms into them. All arrived with no reset, in about the time that two copies need. A flapping link was not run.
