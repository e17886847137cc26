# Bug 1307: `set-script` just after a deploy dropped timers that the new code has handlers for

**Fixed.** A tester of live changes found it.

**How it showed.** With a node paused for 1.5 s, up to 1% of owed payments were neither made nor listed.

**Cause.** The object's shard chose the timers to keep by the version of the script that it had at hand.

**Fix.** It looks the script up afresh, as a creation does. That also decides `_init`, the `state_version` and `not_found`.

**Test.** `a_change_of_script_keeps_the_timers_of_a_deploy_whose_news_is_late`, in `stories/script_homes.rs`.

**Cost.** Each `set-script` takes a round trip to the script's home or its followers.
