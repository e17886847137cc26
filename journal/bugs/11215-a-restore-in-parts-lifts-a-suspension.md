# Bug 11215: a restore in parts with `--keep-tokens` lifted a suspension

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** A creator who had once been suspended and resumed ran again after the restore, although he was listed as suspended.

**Cause.** Parts need their tokens to the end, so the backup's revoked numbers came last. Those include the marks of bans, of which every second one lifts a ban.

**Fix.** The marks of lifted bans come in pairs of neighbouring numbers. The first part sends those before it sets the bans.

**Test.** `a_restore_in_parts_that_keeps_the_tokens_lifts_no_suspension`, in `http/archive.rs`.

**Cost.** None.
