# Bug 2104: a backup forgot freed names and wards

**Fixed.** A tester of backups and a review found them by reading. In a restored world, an event's offer took coins from a later avatar of its maker's name. And under `--keep-tokens`, revoking a rotated token spared those that its predecessor had made.

**Cause.** An offer that is not yet bound asks whether the name was freed lately, which backups left out. They also had only the records that `token list` shows.

**Fix.** A freed name is saved as an idempotency key that no request can name, so it expires, splits and is backed up again with no new record. The file's header lists the wards.

**Cost.** A backup counts a key for each avatar that was deleted in the last ten minutes. As after a failover, an unbound offer of an avatar that has just taken a freed name is refused.

**Tests.** `an_offer_that_was_not_bound_at_a_backup_takes_nothing_from_a_later_avatar`, in `crates/sim/tests/stories/speakers.rs`, and `kept_tokens_still_fall_with_the_successor_of_their_maker`, in `crates/cli/tests/http/tokens.rs`.
