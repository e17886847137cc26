# Bug 9300: a restore across the finish of an upgrade gave a timer's kept emits new keys

**Fixed.** No release had it.

**How it showed.** A backup was taken before `upgrade finish`, and restored after it. The kept emits of a repeating timer's second and later ticks then had other keys than in the old world, so a reader of the feed could take one sale twice.

**Cause.** Format 9 counted a timer's serials up, where format 8 hashed each from the last. A tick's serial therefore depended on when its world had finished the upgrade.

**Fix.** Both formats hash. [The page on marks](../marked-ticks.md) says how that stays cheap at a takeover.

**Test.** `so_it_has_if_the_backup_was_taken_before_the_upgrade_was_finished`, among the stories of `emit_keys.rs`.
