# Bug 3300: a loop of retries held its object, though it used nothing of it

**Fixed.** The history check found it, once its agent's `push` had lost `hold = false`.

**How it showed.** One `push` to a failed cell kept all of its agent's events out for up to 400 ms at each try. At 40 ms between nodes, three pushes a second overloaded an agent with no fault.
On 43674cfd, that explained about 100 of the 113 slow or failed bystanders in `far` and its 172 slow sends, and 10 of the 19 slow ones in `zones`. Nearly all the rest were [bug 380](380-question-delays-its-client.md).

**Cause.** A handler lets go at a write or call only if all the code ahead is plain. The path through the sleep and back to the loop's head was not.

**Fix.** A sleep lets others in anyway, so the walk ends a path there. The handler lets go, and after its sleep needs the gate like any other. The model got the rule first, in a wider form, and finds nothing wrong with it.
The engine applies it only to a handler that has used no state or store. Any other's guards against lost updates would have to treat the write as a gap too.

Letting every handler that uses no state run side by side was weighed and dropped. Two that each write to the same two objects could then land in both orders.

**Tests.** `loops-of-retries.test.luau`, a case in the engine's `plain.rs`, and one among the model's `beside_a_failure`.

**Cost.** It begins at `upgrade finish`, since an owner of 0.2.0 would end such a handler at its sleep.
