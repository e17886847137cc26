# Bug 8700: a restored world served an erased player's data

**Fixed.** No release had it.

**How it showed.** `restore DIR` brought back each erased player whole, opened the world, and only then erased them again. Their fields could be read meanwhile, and their scripts ran.
If the command died in that time, the data stayed, and a second restore was refused. The time grows with the list of names.

**Cause.** An erasure uses ordinary requests, and a closed cluster takes none.

**Fix.** The restore now leaves out their state, scripts, timers, stores, failures and suspended handlers as it joins the chain. So those never reach the cluster.
Their items, their stays and the empty attachments are still restored, and the erasure then removes them. That keeps the burns in the history, and the regions' lists right.

**Test.** `a_restored_world_never_serves_an_erased_players_data_even_if_the_command_is_killed` kills the command once it has begun to erase.
