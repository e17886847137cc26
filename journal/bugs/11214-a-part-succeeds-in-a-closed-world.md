# Bug 11214: a restore's part succeeded although the world never opened

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** The first part died just after it had ended the old token. The second printed "restored", and exited with 0.

**Cause.** The other parts took `denied` for the end of the restore.

**Fix.** `/readyz`, which needs no token, says whether a restore keeps a shard of the node closed. A part that is denied waits until no node says so, for a minute at most.

**Test.** `a_part_whose_token_has_ended_succeeds_only_once_the_world_is_open`, in `http/archive.rs`.

**Cost.** A new field in the answer of `/readyz`.
