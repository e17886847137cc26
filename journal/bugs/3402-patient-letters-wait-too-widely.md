# Bug 3402: too many letters were kept for room, and two lines got no word

**Found by** a tester of the fixes of bugs [2400](2400-refused-call-is-passed.md) and [2413](2413-calls-time-out-in-some-lines.md), which made all but the last.

| It showed | Cause | Fix |
|---|---|---|
| A stranger's full share held a paid caller without end | Word of a wait for room went to any caller | It goes only to the same creator's |
| A callee with no effect held its object while its own call was kept | It had its caller's patience | Its call is refused, and it is kept itself. Only a callee that has drawn keeps such a call. |
| A handler with no effect hung on two calls that lacked room | Each counted as the other's effect | Only what stands counts |
| A call inside `pcall` timed out behind a kept one, and applied later | It was let into the lane | Both ends refuse it |
| 41 of 60 paid calls timed out through a desk that called side by side | Handlers that wait in a lane were not listed | They count as part of the gate's line |
| 7 of 8 did behind a sharer that waited for room | Nor were sharers that wait to record in order | The same |

A kept callee's caller is now also told of a draw in any of its runs.

**Tests.** The four after `a_refusal_is_waited_out_though_it_comes_through_a_callee` in `stories/room.rs`, and `calls_that_go_side_by_side_do_not_time_out_behind_each_other` in `stories/paid.rs`.

**Cost.** None.
