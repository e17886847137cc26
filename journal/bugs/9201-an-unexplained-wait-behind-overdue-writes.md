# Bug 9201: an unexplained wait behind overdue writes

**How it showed.** In seed 9200033, on a draft of placement by cost whose code was not kept, the checker `errors` found no cause for a client's timeout. No answer was wrong, and no shard was moved for its cost.

**What is known.** The event only writes, from object a4 to a0. Circles of calls had given a0 a line of 19 s, and two of a4's sends stood in it. So each of a4's later writes waited behind those sends, and timed out after 2 s.
Three such writes left at 24.8, 26.8 and 28.8 s, each just as the one before had timed out. The last was this event's. The checker explains its wait but for 27.07 to 28.01 s and 28.26 to 28.76 s, when a4 ran nothing.

**What is not.** The event probably stood behind its client's earlier event, which waited for the second write's receipt. That is allowed, and `explain_timeout` has no such span for an event. But if the earlier event was another client's, it should have let this one by after 250 ms.
