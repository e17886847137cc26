# Bug 11307: a shop took payments while the keys of its calls were full

**Fixed,** once an upgrade is finished. It was K76 among the faults that the journal admitted, and a tester showed it on real processes.

**How it showed.** After about 54,000 keyed calls on small nodes, a shop took a player's coins and waited at its keyed call. After ten minutes it ended half-way, and took the next player's.

**Cause.** A paid call waited for room among keys that last a day. Nothing told the shop before its payment.

**Fix.** The call of a handler that must finish may take a key from a reserve of an eighth. The callee's shard then sends `ScarceKeys`, and for a minute that handler of that object is refused before its first effect, with an error that names the keys.

| Other ways | Why not |
|---|---|
| Only refuse later runs | The first buyer would still lose. |
| Only the reserve | It would fill, and the bug would be back. |
| Refuse all objects of the script | A customer who names a callee of its own could then close every shop. |

**What is left.** Each object still takes a few keys a minute, so many busy shops of one creator can fill the reserve. So can a keyed call two deep, since a callee is not refused. The paid call then waits as before.

**Test.** `a_shop_whose_calls_keys_are_full…`, in `stories/paid_crowds.rs`.

**Cost.** One new message.
