# Bug 11112: full nodes abort when backups meet faults

**Open.** The fault harness shows it: `harness local --seed 8824 --extras hoard,throng`. It ran once, with a debug build on four very busy cores. Release 0.4.0 once aborted on the same seed.

**How it showed.** Nodes of 1 GiB were filled by twenty creators, while backups ran one after another and nodes failed. Three nodes aborted, on allocations of 9 to 19 MB.

**Cause.** It is only partly known. The one whole backtrace is in the check of a new snapshot, as it copies a backup's cut (`ledger/cuts.rs`).
A cut shares its rows with the live ledger, but a snapshot holds it in full. So a shard that is loaded during a backup should take twice its counted size, and a snapshot twice as much too. No count has the cuts.
The node's heap does see them, but it can only refuse growth, and a takeover needs none.

**What is left to try.** Drop a shard's cuts when its node's heap is short, so that the backup fails and tries again. Count a loaded cut towards the room for takeovers.
