# Bug 2305: a call's key kept a send failing for a day

**Fixed.** A tester of the core found it. It came with the fix of [bug 1311](1311-retries-stop-or-spin.md).

**How it showed.** A send's handler made a keyed call, which got `stale` once. Every retry got that kept error, and the sender's later sends waited.

**Cause.** Only a start asked its callee to free the key of a call that had done nothing.

**Fix.** So does a send, timer or watch that has had no effect. An error that some callee's own key keeps is listed at once. A kept `conflict` is marked so when a script gets it again, and is listed at the second try.

**Tests.** `retries-come-to-an-end.test.luau`.

**Cost.** Two tries of such a call under one key can get a failure and then a success. It still applies once.
