# Bug 358: the cache of scripts held twice its bound

## How it showed

With default settings, one creator deployed versions of a large script without end, and left a sleeper on each. Its node levelled off near 920 MB.

## Cause

The cache counted what a script takes in its VM. Each loaded script also keeps its bytecode, which is as large again, and what has been found of the code ahead of its waits.

## Fix

`script/src/store.rs` counts both, the second once it has been found. The small tables of plain handlers and of preludes are still not counted.

The same load now levels off near 650 MB, in one run of 3,500 versions. Two samples were up to 130 MB higher. The sleepers keep their own versions loaded beside the cache, within their quota.

## Test

`the_cache_counts_the_bytecode_that_it_keeps` in `crates/script/tests/engine/budgets.rs`. Without the fix, a cache of 4 MiB kept 4.1 MB of bytecode beside its VMs.

## Cost

The cache holds about half as many scripts, so a node with very many loads them more often.

## Independent review

By reading, a module gives back just what was counted for it, and one that has left the cache is not counted again. So eviction always ends. No fault was found.
