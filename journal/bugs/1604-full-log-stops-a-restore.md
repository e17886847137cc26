# Bug 1604: a full log stopped a restore half-way

**Found by** a tester of the operator's tools.

**How it showed.** With standard error on a full disk, `restore` replaced the operator's token and died with code 101.

**Cause.** `eprintln!` and `println!` panic. `up` and `host` used one just before restarting a child.

**The fix.** Every print of the program goes through `terminal`, and Clippy refuses the macros there.

**Tests.** `a_full_log_stops_no_command` in `crates/cli/tests/mistakes.rs`.

**Cost.** None.
