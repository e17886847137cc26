# Bug 170: `world.read_all` raised `stale` with no fault

## How it showed

In seed 9202693 of 3da40e6, a `read_all` of four ids with a bound of 1,907 ms raised `stale` 2 ms after it began. No fetch of the last id had come back.

## Cause

A read gives up after four answers that were too old on arrival, but it counted every wake as one. The turn had run again, and each run had left a waiter for each
missing id. So the answer for one id woke the read several times, while another id was still on its way.

## Fix

A look counts only if it finds a replica that is too old and was vouched for later than any that the read has refused before (`owner/reads.rs`).

## Test

`a_read_that_is_woken_before_its_last_fetch_is_back_is_not_stale` in `crates/sim/tests/stories/reads.rs`. It replaces the pinned seed.

## Cost

None.

## Independent review

A reading found that every answer that is too old still counts, so a bound that cannot be met still ends in `stale`. The seeds of [bug 34's review](34-hidden-pause.md#independent-review) showed no false one.
