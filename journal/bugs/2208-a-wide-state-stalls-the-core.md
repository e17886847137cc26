# Bug 2208: the guard of sleeps did quadratic work that no one paid for

**Fixed.**

A review of all work on scripts in the core found it. A stored handler read thousands of fields and slept, with an effect that the check refuses. Each time that it woke, the core searched the state once for each field.

**Cause.** Each search was charged a constant. Likewise, each event during a waiting upgrade could decode all of its script's versions for nothing.

**Fix.** The searches share an index, and are charged to the creator's share by their length. So is the decoding. It costs others nothing.

The test is `the_search_for_what_has_changed_is_charged_by_its_length`, in `crates/script/tests/engine/stored_scripts.rs`.
