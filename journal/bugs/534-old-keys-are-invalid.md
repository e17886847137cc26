# Bug 534: some keys of older releases were `invalid` after an upgrade

**Partly fixed.** `set-script` is mended. Requests with `-0.0` or a `$vector` are open.

Found by an independent tester.

**How it showed.** After an upgrade, a resend got "already used with a different request" if it was a `set-script` that 76422ca had served, held `-0.0` (76422ca and 5364db3), or held a `$vector` (5364db3).
62b93f0 does the same with those releases' keys, and its own hold. Nothing applies twice, and a key lives for a day.

**Cause.** A key keeps a hash of the encoded request. `set-script` has since gained `init`, zero has kept its sign, and `$vector` has come to mean a vector.

**Fix** (`Op::as_released`). A `set-script` without `init` also matches its old encoding, which no request has today.

**Open.** The old encodings of the other two are those of different requests of today: one with `0`, and one with `$$vector`. A stored key does not say which release wrote it.
To accept them would give a different request under a reused key the first one's outcome, with nothing applied. That trades an error for a wrong answer, so it was not tried, and no fix is left to try.

**Test.** `crates/cli/tests/upgrade/old_keys.rs` restores backups of 76422ca and 5364db3, and sends their requests again. The cases of `-0.0` and `$vector` are marked.

**Cost.** None.

**Independent review.** After a real upgrade from 76422ca, a resent `set-script` got its first outcome, and nothing applied twice. The three requests with `-0.0` were still `invalid`.
