# Bug 140: an item that a callee gives its caller lands outside the caller's order

**Open.** An independent try at the fix of [bug 19](bug-19-call-back-oversells.md) found it, with no fault. Release 62b93f0 has it too.

| The caller | A rival |
|---|---|
| Checks that the shop is open, and calls a smith who gives it a sword | Closes the shop and counts no sword. The sword comes after that |
| Counts an order, and makes that call | Sees the order without its sword |
| Makes that call, and trades the sword on | Takes the sword in between, so the caller gets `insufficient` after its effect |

**Cause.** The callee's trade runs no handler of the caller's object, so it lands as any transfer does. The caller claims its items only if it has counted
them or made an offer. No item is made or lost.

**A likely fix, not tried.** A callee whose handler trades would say so, as one that can call back does. Its caller would then take the gate and claim all items.
Until then, give the call an `opts.offer`, or count the item before it.

**Test.** `crates/cli/tests/bugs/140-gifts.test.luau` is marked.
