# Bug 6401: a member that stood in answered only when it was next asked

**How it showed.** `no_event_waits_for_a_failover_behind_callers_and_all_keep_their_order` took 202 ms, against its limit of 200, after a change to watches that only moved the simulator's random draws. Four of 40 seeds of that case took over 200 ms.

**Cause.** A member that has just started grants its owner more patience for a while. Nothing woke the node when that patience lapsed, so a kept question waited for the next message.

**Fix.** A node looks at its kept questions every 5 ms. They are kept for 150 ms at most.

**Test.** That story, unchanged. The longest of the 40 seeds is now 191 ms.
