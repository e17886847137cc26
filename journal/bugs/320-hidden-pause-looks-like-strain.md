# Bug 320: after a pause that its clock hid, a node seemed strained for minutes

## How it showed

In one of the first 2,000 seeds that [stopped clocks](34-hidden-pause.md), a node never took its shard back, in over 200 s of calm.

## Cause

A node times each peer's frames against the quickest of the last five to ten minutes. Frames that were sent during the pause seemed to take no time. So the usual
delay then counted as strain, and a strained node takes no shards.

## Fix

A delay is the quickest only if three windows in a row, of half a second each, have had one as short (`node/strain.rs`).

## Test

`frames_that_look_quick_after_a_hidden_pause_make_no_others_late`, in that file.

## Cost

Strain reads lower by the jitter of the quickest frames.

## Independent review

In the 900 seeds of [bug 34's review](34-hidden-pause.md#independent-review), each with several stopped clocks, every cluster came to rest.
