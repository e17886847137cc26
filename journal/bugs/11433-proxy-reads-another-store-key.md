# Bug 11433: a proxy's path read another key of a store

**Fixed for callers who use the query.** 0.4.0 has it. A tester found it (`proxy-path-reads-another-store-key`).

**How it showed.** Behind nginx under a path, the key `wren/sword` was `not_found`, and `x/../bo` gave the value of `bo`.

**Cause.** nginx decodes and folds the path, and the key could be given only there.

**Fix.** The key may be given as `?key=`. A node cannot tell that a proxy has rewritten a path, so the old form stays open to this. Taking the rest of the path as the key would have turned `a//b` from an error into a wrong answer.

**Test.** The last test of `proxied.test.js`.

**Cost.** None.
