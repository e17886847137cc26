# Bug 9201: an unexplained wait behind overdue writes

**How it showed.** In seed 9200033, on a draft of placement by cost whose code was not kept, the checker `errors` found no cause for a client's timeout. No answer was wrong, and no shard was moved for its cost.

**What is known.** The event only writes, from object a4 to a0. Circles of calls had given a0 a line of 19 s, and two of a4's sends stood in it. So each of a4's later writes waited behind those sends, and timed out after 2 s.
Three such writes left at 24.8, 26.8 and 28.8 s, each just as the one before had timed out. The last was this event's. The checker explains its wait but for 27.07 to 28.01 s and 28.26 to 28.76 s, when a4 ran nothing.

**The likely cause, which is no fault.** That workload sends a read of a0 just before each such event, and has only two avatars. The read waits for the overdue write's receipt, and an avatar's events start in order.
A script with that shape shows the same pattern: the same avatar's write leaves just as the one before has timed out. A write for another avatar, or for none, passes the read within 300 ms, as it must.

**Left.** The seed passes on today's code, so its own run could not be examined again. `explain_timeout` still has no span for an event behind its avatar's waiting read, so another seed could raise the same false alarm.

**Test.** `crates/cli/tests/bugs/behind-overdue-writes.test.luau`.
