# Bug 1708: the command line cannot repeat a deploy over HTTP of a script with modules

**Open.** Found by a tester of the clients.

With the same files and key, `deploy` gets `invalid`, for "a different request". Nothing applies twice.

**Cause.** `Op::as_asked` leaves out the modules that a gateway has gathered. The command sends its own as part of the source, so the fingerprints differ.

**What was considered.** A fingerprint of the script's own text would call a deploy with a changed module a repeat. Keys that are already stored must match too.

**Test.** `http/deploy_keys.rs`, marked as expected to fail.
