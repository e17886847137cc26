# Bug 8500: an object stopped serving while its former script's home was down

**How it showed.** An object with a sleeping handler was given a script of a higher `state_version`, while the home of its old script was down. Every event timed out until the sleeper ended. So did an object whose creator replaced the operator's script, while the home of that was down. No release had this.

**Cause.** The old script serves while the upgrade waits, and its versions were read only from a replica of the script's object. Shards used to keep those replicas for good. With the store of code they fetch one when they need it, which takes the home.

**Fix.** If the version that the shard already runs fits the object's state, it serves. It is the current one, so the replica would have given the same. A new owner needs no home for it either.
An owner also remembers which of the operator's versions a creator's script has replaced, and a sleeper that runs that version lends its code. If the sleeper's is older, the object still waits, as in [bug 8501](8501-an-upgrade-needs-its-scripts-home.md).

**Test.** `a_sleepers_script_serves_after_a_change_of_script_though_its_home_is_down` and `the_operators_script_serves_a_sleepers_object_after_its_creators_deploy_though_its_home_is_down`, in the stories of `code_store.rs`.
