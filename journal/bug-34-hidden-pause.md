# Bug 34: a pause that the clock did not show gave an old fresh read, and too small an age

**Partly fixed.** Reads at the owner and answers that save nothing are right. A replica can still be too old for a peek, or for a turn that is saved.

## How it showed

A machine was frozen with its clock, as a hypervisor can. After 5 s its deposed owner answered a `get` with a replaced value. After 280 ms a script
read a replica past its bound.

## Cause

Leases and ages rested on the node's own clock alone.

## Fix

- An answer that logs nothing, and a fetch for a fresh read, leave only when two followers have echoed a stamp from that step or a later one
  (`owner/gate.rs`). Stamps rise with each step, so that needs no clock.
- Followers' answers carry their clocks. An owner that finds that it has lost time against two of them steps down, which drops its unsent answers,
  and its node stops trusting the replicas that it had (`log`'s `group/lost_time.rs`). The answers that would confirm a read are the ones that show
  the pause, so no read-only turn escapes. A pause shorter than about 2 ms and two round trips goes unseen.

## What remains

- A turn that saves something sends its entry before any answer can show the pause. To stop that, every entry of a step that read a replica would have to wait
  for one more round trip before it is proposed. Refusing the entry at the followers does not work: they cannot tell a stopped clock from a slow network, and its
  owner could still commit it in a later term. The wait has not been built. `a_turn_that_is_saved_keeps_its_replicas_bound_after_a_hidden_pause` is marked as expected to fail.
- A peek is answered at once, and a node that owns no shard has no followers to compare with.
- Watermarks, updates and fetches for bounded reads still rest on the lease. So does a vote against a trade.
- No seed stops a clock yet, since the checker of ages would fail on these.

## Tests

`crates/sim/tests/stories/hidden_pause.rs`.

## Cost

A read at the owner, a fresh read and an event that changes nothing take one more round trip, to the second nearest follower, with no disk. Each step
that has any sends three heartbeats for the shard. An acknowledgement is about 6 bytes longer. [The sum of all fixes](cost-of-fixes.md) was measured, and this one alone was not.

At 40 ms between nodes a fresh read takes 80 ms, where it took 40. In the check of the promises, a hot object's handlers with three such reads went from no
timeouts to 7% with no fault, and writes to that object waited over 400 ms behind them. That cause was read from the record, and not confirmed by undoing the fix.

An independent review paused nodes and switches 40 times under reads and writes. No read was old, and no clock was blamed. It could not stop a real clock.
