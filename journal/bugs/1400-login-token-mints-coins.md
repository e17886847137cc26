# Bug 1400: a login token minted coins

**Found by** a tester of roles.

**How it showed.** A login token made an avatar with the operator's script for tills, and chose the state by which its `_init` minted.

**Cause.** An avatar is the operator's object, so its script has the operator's rights. A login token was denied only `items`.

**The fix.** It is also denied a script, and any private field.

**Tests.** `stories/speakers.rs`, and two rows of `crates/cli/tests/http/role_table.rs`.

**Cost.** A login service that gives avatars scripts needs an operator's token for that step. A list of scripts that the operator allows was not built, since their state would still be the caller's choice.
