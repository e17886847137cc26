# Bug 1708: the command line cannot repeat a deploy over HTTP of a script with modules

**Found by** a tester of the clients.

With the same files and key, `deploy` gets `invalid`, for "a different request". Nothing applies twice.

**Cause.** `Op::as_asked` leaves out the modules that a gateway has gathered. The command sends its own as part of the source, so the fingerprints differ.

**Fix.** A deploy with its modules also matches a key that has only the script's own text, if the version which that key made has this very source. Keys are stored as before.

**What was considered.** A fingerprint of the script's own text alone would call a deploy with a changed module a repeat.

**Test.** `http/deploy_keys.rs`.

**Cost.** None for a key that matches. The repeat is still `invalid` while the first deploy is being compiled, or once the script has dropped that version.
