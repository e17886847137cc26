# Bug 9900: a client's event is passed while a reader keeps its call back

**Open.** Version 0.3.0 and 492d68c6 do not have it. Nothing is lost or doubled, and events that name one avatar keep their order.

**How it shows.** One client sends an object two events with no avatar. Each numbers itself, records that in a store and then calls: the first calls X, and the second Y. Meanwhile another handler there waits for a fresh read of X.
The second event gets the lower number. The history check's `early-answers-once` found it once in five runs of `far`.

[The manual](../../docs/promises.md#a-clients-order) lets an event with no avatar pass one that waits and has had no effect. But 0.3.0 kept this order, and the check requires it.

**Cause, from the code.** A read that meets its object's letters for the second time reserves their target (`reserve_target` in `running/gate/ruling.rs`, since 19de8f09).
That keeps back only new letters to X, and nothing keeps the client's later events behind the one that waits. With `..=` on one field in place of the number and the store, the test showed no swap. That was not traced.

**Test.** `crates/cli/tests/bugs/calls-behind-a-reader.test.luau` has the marked case, and the same events with an avatar.
