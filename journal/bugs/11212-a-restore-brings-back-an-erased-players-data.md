# Bug 11212: a restore brought back an erased player's handler, failures and things

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** From a chain, her sleeping handler woke and wrote her address again. If the folder got a newer backup during the restore, her placed diary stayed.

**Cause.** Records were dropped only after their object's, but a chain gives the newest link's handlers first. The things were looked up in a second reading, which chose its backup anew.

**Fix.** A listed player's records are held back until her shard has been read. Her things are collected in that same reading, and the second one is gone.

**Test.** `a_chain_brings_back_no_handler_or_failure_of_an_erased_player`, in `http/erasures.rs`.

**Cost.** The first part of a restore reads every shard before the restore begins, where it used to do so afterwards.
