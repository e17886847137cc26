# Bug 4502: a late copy of a refused load made its objects

**Fixed for the libraries' own keys.** A tester of the clients found it, and 0.2.0 has it too. A proxy held the first try of a Python `load`. The resend got a final `not_found`, since the script was missing. After a deploy the first try arrived, and made the object and its 50 coins.

**Cause.** A load that is sent again under its key makes what is missing. So every try freed its lines' keys of their refusals, and a late copy did too.

**Fix.** A load can name its round (`gateway/src/bulk.rs`). A line has a key for each, and goes on to the next only past a refusal, so no key is ever freed. Python and TypeScript begin at 1, and a refusal's `key` names the next. A node of 0.2.0 ignores the round, and acts as before.

**Cost.** A refused line takes a commit and a key in each round, and a request for each earlier one. So rounds end at the 16th, which frees its keys. A load that is resumed after a `timeout` hears the refusals of its own round once, even if their cause is gone.

**Left.** With no round, a late copy is byte for byte the second load that the released manual describes, which must make the rest. No rule can refuse the one and take the other. That covers a caller's own key in the libraries, which may come from an earlier run of its program.

**Considered.** Not calling such a refusal `final` would give `timeout` for ever to a load that has lost one answer and has an id that exists.

**Tests.** `a_late_copy_of_a_refused_load_makes_nothing`, in `http/bulk.rs`, whose last step is marked; and the last in `frames.test.js`, for both clients.
