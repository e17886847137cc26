# Bug 174: a handler waits for the gate, though it shares nothing with the holder

**Now a rule** of [the gate](../gate.md). The failing seed was the checker's mistake. The wait that it showed is real, and can spread a server's failure.

**How it showed.** In seed 9226427 a visit took 3.2 s while a node was paused, and `isolation` found no claim that led from it to that node.

**Cause.** The paused node had no part in it. The visit traded, read its buyer and then called a book. It stood in line behind nine others, each of which took 300 to 900 ms
with 18 ms between nodes. They shared no field, but all needed their shop's [gate](../../docs/concurrency.md#who-waits). A callee is only asked whether it can call back when the call is the wait at hand,
so a call that lies further ahead counts as one that can. The checker did not know that.

**The checker's fix.** `share_gate`, in `crates/serial/src/check/waits.rs`, lets a handler with such a call wait for others that wait. The seed fails without it and passes with it.

**Why the wait stays.** A call back may use anything, so the code ahead of such a handler may clash with any claim. If two of them both have effects and then each needs what the other holds,
neither can be undone: one must fail half-way, or both pass one check, as in [bug 19](19-call-back-oversells.md). Which object a later call goes to is known only when the handler gets there,
which is after its effect. So the gate is a claim on all that cannot be foreseen. It is wider than the uses that turn out to be real, and for that reason it stays among the known issues.

**Test.** `a_handler_that_needs_the_gate_does_not_wait_for_a_holder_that_shares_nothing_with_it`, in `stories/needs.rs`, marked as expected to fail. It also requires the wait to end by the holders' deadlines.

It stays, as part of [the rule](../gate.md): a handler that needs the gate waits for its holder. Only the first caller of a failed shard holds it meanwhile.
