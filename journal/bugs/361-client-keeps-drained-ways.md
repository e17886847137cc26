# Bug 361: a client was cut off when both of its machines were drained and switched off

## How it showed

A client links to two machines. If both were drained, and lost power before the map that removed them had come through, the client reached no node until it missed them, about 2 s later.

## Cause

A client left a machine only once the map no longer had it.

## Fix

A client whose two machines are both being drained replaces one, and prefers machines that stay whenever it chooses (`grid`'s `uplink.rs`). It does not replace both, so one link stays open meanwhile.

## Test

`a_client_leaves_machines_that_are_being_drained` in `crates/grid/tests/grid/stories.rs`.

## Cost

One more dial. A client that has not had the map with the drain is not helped, and waits as it does for any two machines that fail at once.

## Independent review

In a grid of several rows, the new preference could put both ways in one row ([bug 365](365-drain-puts-both-ways-in-one-row.md)). Nothing else was found by reading the
choices of a pinned client, a new one, and one whose machines have left the map.
