# Bug 1417: a burn or an offer saw a trade as no order of handlers would

**Found by** testers of trades, of replays and of a studio's work.

**How it showed.** A burn got `conflict` for a log that an answered trade had brought, for a gem that a rival's draft had reserved, and for gems that its own trade had given away. A rival's write renewed a standing offer that had ended.

**Cause.** A burn turned every undecided trade into `conflict`. Each run of a first turn worked out its offer's end anew.

**The fix.** A burn first lapses rivals' drafts, and counts its own trade as done. If a hold is in its way, or in that of a destroy, the turn is undone and tried again for a second (`running/news.rs`). An offer keeps the end of its first run.

**Tests.** The last three in `crates/cli/tests/bugs/limits-of-trades.test.luau`, and "a rival does not renew a standing offer".

**Cost.** Beside a failed server, that `conflict` comes a second later.
