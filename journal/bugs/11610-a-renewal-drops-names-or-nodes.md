# Bug 11610: a renewal ignored new names, and its advice put back drained founders

**Fixed.** Testers showed both on 0.4.0.

**Cause.** Step 1 made a certificate only the first time, and steps 2 and 3 never looked at the names. `cluster-file` wrote the hosts file's founders over whatever nodes the file had.

**Fix.** A repeated step 1 makes the certificate anew if the names differ, and the later steps refuse other names. `cluster-file` keeps an earlier file's nodes if the authority has changed and no founder has moved. Otherwise it warns of the joiners that it drops, and refuses if the file has no founder.

**A first fix** kept the joiners of any file with the same credentials. A tester founded a second world with those, and 7 of 20 clients of its file wrote to the first world.

**Tests.** `a_renewal_takes_names_at_a_repeated_first_step_and_refuses_them_later` and `a_cluster_file_keeps_its_joiners_only_through_a_renewal`, in `crates/cli/tests/node.rs`.
