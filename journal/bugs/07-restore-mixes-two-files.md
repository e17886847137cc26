# Bug 07: `restore` mixed two backups, and spoiled the cluster when it read a pipe

**How it showed.** A later backup took the file's path during a restore, and a deposit of 100 became 200. A sound backup in a pipe was
called cut short, after its scripts had been deployed.

**Cause.** The path was opened again for each stage.

**Fix.** It is opened once, and a pipe is copied to a temporary file. Each later reading must end with the first one's checksum, so a
file that is written over in place stops the restore.

**Tests.** `a_restore_keeps_to_the_file_that_it_began_with` and `a_backup_of_odd_values_by_62b93f0_restores_from_a_pipe` in
`crates/cli/tests/http/restores.rs`.

**Cost.** A piped backup needs its size in the temporary folder.

An independent review gave `restore` a cut file on standard input, which was refused.
