# Bug 8500: an object stopped serving while its former script's home was down

**How it showed.** An object with a sleeping handler was given a script of a higher `state_version`, while the home of its old script was down. Every event timed out until the sleeper ended. No release had this.

**Cause.** The old script serves while the upgrade waits, and its versions were read only from a replica of the script's object. Shards used to keep those replicas for good. With the store of code they fetch one when they need it, which takes the home.

**Fix.** If the version that the shard already runs fits the object's state, it serves. It is the current one, so the replica would have given the same. A new owner needs no home for it either.

**Test.** `a_sleepers_script_serves_after_a_change_of_script_though_its_home_is_down`, in the stories of `code_store.rs`.
