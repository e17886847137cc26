# Bug 4705: `token rotate --client-file` stripped the cluster's own file

**Fixed.** A tester of the operator's tools saw it once, and a test then showed it.

**Cause.** A file that holds the rotated token may be replaced. It was always written as a client's, so an operator's lost all but the addresses and the token.

**Fix.** In an operator's file only the token changes.

**Test.** `a_rotation_into_the_clusters_own_file_changes_only_its_token` in `crates/cli/tests/http/tokens.rs`.

**Cost.** None.
