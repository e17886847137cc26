# Bug 11610: a renewal ignored new names, and its advice put back drained founders

**Fixed.** Testers showed both on 0.4.0.

**Cause.** Step 1 made a certificate only the first time, and steps 2 and 3 never looked at the names. `cluster-file` wrote the hosts file's founders over whatever nodes the file had.

**Fix.** A repeated step 1 makes the certificate anew if the names differ, and the later steps refuse other names. `cluster-file` keeps the joiners of an earlier file with the same credentials. It leaves out the founders that the earlier file lacks, if the rest answer.

**Tests.** `a_renewal_takes_names_at_a_repeated_first_step_and_refuses_them_later` and `a_cluster_file_that_is_written_again_keeps_its_joiners`, in `crates/cli/tests/node.rs`.
