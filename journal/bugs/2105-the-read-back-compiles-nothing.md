# Bug 2105: a backup's read-back compiled no script

**Fixed.** A tester of backups found it by reading. A stored script that today's compiler refuses would have let `backup` exit with 0, and been set aside at the restore. No such script is known.

**Fix.** The read-back compiles every version and every handler's code, in a child process as a node does.

**Cost.** One compilation for each.

**Test.** `the_read_back_refuses_any_version_of_a_script_that_a_restore_could_not_compile`, in `crates/world/src/backup/mod.rs`.
