# Bug 1216: an inherited `_init` was skipped without a word

**Fixed.**

A tester of handlers saw it. A script took its `_init` from a base table through `__index`, and its objects opened without one.

**Cause.** Only a script's own members are handlers.

**Fix.** A deploy refuses an inherited `_init` or `_upgrade`. Running inherited handlers would have opened every helper of a base table to clients. Stored scripts run as before.

The test is `an_init_that_is_only_inherited_is_refused_at_deploy`, in `crates/script/tests/engine/compiling.rs`.
