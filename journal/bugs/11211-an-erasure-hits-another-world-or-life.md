# Bug 11211: an erasure hit another world's player, and one who had come back

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** `erase` on a test cluster put the name on the real archive's list, and the real world's next restore burned her coins. A restore also wiped all that an erased player had earned since her return.

**Cause.** The list had only names, and `erase` took any folder.

**Fix.** `erase` takes only its own world's backups. It records the avatar's life, and its version once it is empty. A restore applies that only to a backup of that life whose shard had not reached that version. A name with no such record applies unless the backup shows the avatar as erased and used again.

**Test.** `an_erasure_in_one_world_reaches_no_other`, `a_restore_erases_a_player_only_in_backups_from_before_she_came_back` and `an_erasure_spares_an_earlier_player_of_the_same_name`, in `http/erasures.rs`.

**Failed try.** The first fix recorded only the avatar's present life. A tester then got her data back from older backups, after `revert` or an erasure with another archive had made the avatar again. Now `revert` notes that both lives are one player's, and an avatar that is gone or erased stands for the last player in the archive. That also lets a player be erased whose avatar was deleted before the newest backup. See `an_erasure_reaches_the_backups_of_a_player_whose_avatar_has_since_been_deleted_or_made_again`.

**Cost.** A restored world cannot add to its old archive's list, so an operator does that by hand. An avatar that was deleted and then made anew by hand or by a login counts as another player's, and a restore only warns of it. A misspelt name costs a search of one shard in every backup.
