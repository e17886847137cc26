# Bug 4303: after a restore, a reader can get `conflict` for a call that it should only make again

**Open.** The simulator found it (seed 43200439 on ff80527b), with "it had no cause for conflict". 0.2.0 has the same code.

**How it shows.** A handler that has changed nothing guesses that its callee is a leaf. If a backup catches a wrong guess on its way, the restored call raises "has been deployed anew, and now calls others", having done nothing.
A paid handler that waits for that one then ends half-way, and is listed.

**Cause.** A wrong guess is answered as `Unmade`, and the reader starts again. But `refuse_letter` gives a letter with a key a plain error, and a backup gives every open call a key. By reading, a letter that is refused in a circle fares the same.

**No fix was tried,** since it was found after the last change to the mechanisms. The callee cannot tell a backup's key from a script's. A likely way is to answer `Unmade` whenever the key stays taken, as a restored answer already can.
A script's own key must then still mark its error as kept, or a send would try it again for a day.

**Test.** `a_reader_whose_callee_is_no_leaf_starts_again_after_a_restore_too`, in `crates/sim/tests/stories/restore.rs`, which is marked.
