# Bug 365: a drain put both of a client's ways in one row

## How it showed

It was found by reading the fix of [bug 361](361-client-keeps-drained-ways.md), which caused it. In a grid of two rows, one of them being drained, a client that replaced a way
chose both in the other row. Its two paths could then share a machine, so one pause could stall both.

## Cause

A machine that stays always outranked one that is apart from the other way. But one way that stays is enough.

## Fix

Staying comes first only if the other way is being drained (`grid`'s `uplink.rs`).

## Test

`a_client_keeps_its_ways_in_two_rows_while_a_whole_row_is_drained` in `crates/grid/tests/grid/stories.rs`.

## Cost

Such a client dials once more, when the drained machine leaves.

## Independent review

The choice was read for each pair of ways that stay, drain or have left the map, in one row and in two. When both drain, the first is replaced by one that stays, and the second by one that is
apart from it. No fault was found.
