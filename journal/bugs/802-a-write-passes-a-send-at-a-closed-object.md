# Bug 802: a script's write passed its earlier send at a closed object

**Fixed.** The history check found it once, in a restored world: a parcel's handler met the write that its sender had made afterwards.

**Causes.** There were two, and the first guess was neither of them.

- Plain requests pass the events that wait for `_init` or `_upgrade`, so that a client can mend the state. A script's write counted as plain, though the rule says that it follows its object's sends.
- A send that waits at a gate is logged as a handler with no turn. A restore put it back in its lane only when its object woke, and a write to a dormant object applied at once.

The first guess was that logged sends hold up nothing at a closed object. That was true too, but mending it alone changed neither story.

**Fix.** A script's write waits as its call does. It stays behind its object's sends unless it calls the start back, and it waits for a dormant object.

**Tests.** `restore::a_write_stays_behind_a_waiting_send_across_a_restore` and `…_while_its_target_starts`. Both failed before.
