# Bug 1601: a mistyped suspension reported success

**Found by** testers of the operator's tools and the console.

**How it showed.** Suspending `wrne` said that it was done, and `wren` ran on.

**Cause.** Creators have no register, so any name is taken.

**The fix.** The command and the console first look for an object, a suspension or a token of that name, and refuse if there is none. If the search cannot finish they go on and say so, because an outage must not stop a suspension. The route still takes any name.

**Tests.** `a_mistyped_creator_is_neither_suspended_nor_resumed` in `crates/cli/tests/mistakes.rs`.

**Cost.** A few reads before each suspension, and some seconds while a shard is down.
