# Bug 4502: a late copy of a refused load made its objects

**Fixed.** 0.2.0 has it, and 0.3.0 has it for a caller's own key. A proxy held the first try of a Python `load`. The resend got a final `not_found`, since the script was missing. After a deploy the first try arrived, and made the object and its 50 coins.

**Cause.** A load that is sent again under its key makes what is missing. So every try freed its lines' keys of their refusals, and a late copy did too.

**Fix.** A load has a round (`gateway/src/bulk.rs`). A line has a key for each round, and goes on to the next only past a refusal. In Python and TypeScript, a refusal's `key` names the next round.
0.3.0 still freed the keys of a load that named no round, or the 16th, because the manual of 0.2.0 promised that the same request would make the rest. A late copy is byte for byte that request, so no rule could refuse the one and take the other.
That promise has ended: no round means the first, and a 17th is refused. The owner's code that freed a key is gone, so a gateway of 0.3.0 cannot free one either.

**Cost.** A refused line takes a commit and a key in each round, and a request for each earlier one. A load that is resumed after a `timeout` hears the refusals of its own round once, even if their cause is gone.
Only a `final` error raises the round, so that an outage does not use the rounds up.

**Considered.** Not calling such a refusal `final` would give `timeout` for ever to a load that has lost one answer and has an id that exists.

**Tests.** `a_late_copy_of_a_refused_load_makes_nothing`, in `http/bulk.rs`; and the last in `frames.test.js`, for both clients and both kinds of key.
