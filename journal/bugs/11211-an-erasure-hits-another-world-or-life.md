# Bug 11211: an erasure hit another world's player, and one who had come back

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** `erase` on a test cluster put the name on the real archive's list, and the real world's next restore burned her coins. A restore also wiped all that an erased player had earned since her return.

**Cause.** The list had only names, and `erase` took any folder.

**Fix.** `erase` takes only its own world's backups. It records the avatar's life, and its version once it is empty. A restore applies that only to a backup of that life whose shard had not reached that version. A name with no such record applies unless the backup shows the avatar as erased and used again.

**Test.** `an_erasure_in_one_world_reaches_no_other`, `a_restore_erases_a_player_only_in_backups_from_before_she_came_back` and `an_erasure_spares_an_earlier_player_of_the_same_name`, in `http/erasures.rs`.

**Cost.** A restored world cannot add to its old archive's list, so an operator does that by hand. An earlier life of the same player's avatar comes back with a backup that has it, and `erase` warns of that only if the newest backup has it.
