# Bug 111: a refused send is kept nowhere if its sender has been destroyed

**Open.** The creator's log now has its handler, and 1,500 characters of its arguments. It cannot be retried.

**How it showed.** An independent review had a handler send to an id that does not exist, and then call `world.destroy()`. The send was on no list.

**Cause.** A send that no handler took goes on its sender's list, and a list ends with its object. The same happens if the receiver's
`_init` fails, or it has no room for the send. A bound on [failed sends](bug-08-failed-sends-dropped.md) is one more such cause.

**Considered, and not built.** Leaving the send in its outbox would resend it for ever, and use up its creator's room there. The receiver cannot keep it, since
there may be none. What is left is a list that outlives its object. That needs a creator for its quota and its access, a line in backups,
a rule for the next object with that id, and a way to find it.

**Test.** `a_refused_send_whose_sender_is_gone_can_be_retried` in `crates/sim/tests/stories/redelivery.rs` is marked as expected to fail.
