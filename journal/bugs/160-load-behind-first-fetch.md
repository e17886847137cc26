# Bug 160: a load that arrived before its script held the core for seconds

## How it showed

About one bulk load in eight, sent just after a deploy, ended in `timeout` with nothing made. The owner's core was held for 4 s, and then each heir's.
Any creator could do that. Pausing the script's home for 150 ms showed it every time, also on 62b93f0.

It was first taken for a stall of the test machine. A stack trace of the owner showed the sort.

## Cause

Each of 8,192 creations waited apart for the script. As each was put back in the queue, all that were already back were sorted again.

## Fix

Putting work back only notes that the head of the queue is mixed. It is sorted once, before the next work is taken.

## Tests

`thousands_of_objects_that_waited_for_one_script_are_put_in_order_once` in `crates/sim/tests/stories/slices.rs`. The simulator charges time for each
work that is sorted, so sorting after each return deposes the owner.

An independent review loaded 2,000 ids twice each, just after a deploy, with each of five nodes paused in turn. Every load took under 0.3 s, and the
first line won for each id that was read back.

## Cost

None.
