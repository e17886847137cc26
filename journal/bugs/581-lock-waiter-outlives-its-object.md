# Bug 581: a handler that waits for a destroyed object's lock times out

**Fixed.** All who wait at an object are woken when it is [closed](../removals-and-starts.md).

The rest of this page is of 7cc21189. Found by an independent tester, in the second fix of [bug 523](523-removal-cuts-a-handler-in-half.md).

**How it showed.** A handler took a lock, had an effect, destroyed its object, and went on with calls for 4 s. A rival that waited for the lock got `timeout` after 3 s, 10 times of 10 on real processes. It got `not_found` before that fix.
Nothing is lost, and a new object with the same id is not held up.

**Cause.** A removal cuts sleeps short (`owner/ended.rs`), and leaves those who wait for a lock to follow its holder. The holder can now outlive the object.

**Left to try.** End the waits for locks where the sleeps are ended. No fix has been tried. Bug 523's fix stays, since a handler that ends half-way is worse than this delay.

**Test.** The last in `crates/cli/tests/bugs/destroy-and-go-on.test.luau`, marked.
