# Bug 65: a listing, or a script's deletion, held the core for over 100 ms

[Sleeping branches](65-branches-hold-the-core.md) did the same.

## How it showed

Listing a region of a shard of 500,000 objects held the core for 185 ms, and eight listers made bystanders wait 1.7 s. Deleting
a script with 65,000 failing `_init`s held it for 139 ms.

## Cause

A listing scanned all of the shard's ids in one turn. New code had every failed start of its kind tried again in one turn.

## Fix

A listing scans 5,000 ids in a step, or one of the table's 64 parts if that is more (`owner/listing.rs`). Askers take turns, and each
may have 1,024 waiting. A scan hears of the objects that are made and deleted meanwhile, so its page is exact when it ends.
Starts are tried again 5,000 in a step (`owner/hurrying.rs`).

The first listing of *scripts* in a reign scans in the same slices: `a_first_listing_of_scripts_holds_up_no_one`.

## Tests

`a_listing_holds_up_no_one_and_is_exact_when_it_ends` and `deleting_a_script_whose_starts_all_fail_holds_up_no_one`, in
`crates/sim/tests/stories/slices.rs`.

An independent review listed 120,000 objects four times at once, through a failover and while others came and went. Each listing was whole and in order.

## Cost

A listing of a large shard takes 64 steps, so on a busy node it is slower than it was. No format changed.
