# Bug 90: a client's events waited behind its burn

## How it showed

A paused stall held an avatar's one coin. A client burned that coin, and then sent the avatar an event that needed nothing else.
The event took 343 to 398 ms, and 21 for another client.

## Cause

A burn or delete waits for the verdicts of undecided trades, and its client's later requests to the object keep their order behind it.

## Fix

Once a request has stood behind one for 25 ms, the burn or delete is done without its verdicts (`end_long_lines`, in
`owner/order.rs`). If it still needs them it gets `conflict`, as it always could. Later burns in that line do not begin the 25 ms anew.

Answering `conflict` at once was simpler. But a client that has just been told of its purchase would then often fail to burn what
it bought, with no fault at all. A burn with nothing behind it still waits until its deadline.

## Test

`a_clients_events_do_not_wait_for_the_verdict_that_its_burns_need`, in `crates/sim/tests/stories/needs.rs`. The simulator's
`isolation` allows such a line no time of its own, where it allowed any. For that the wait was cut from 50 ms to 25, which is within what it allows every request. The stories of a line's order hold verdicts back for longer,
so they set a longer `line_patience`.

An independent review reran the case while the wait was 50 ms, and the event took 51 ms. It tried no relatives.

## Cost

A burn or delete with a request behind it gets `conflict` if a verdict takes over 25 ms. No format changed.
