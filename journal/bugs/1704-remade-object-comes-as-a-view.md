# Bug 1704: an object that is made again while a region's stream reconnects comes as a view

**Found by** a tester of reports.

While a Python or TypeScript client changes nodes, an object is deleted and another takes its id. The stream gives a view with the right contents, but no `delete` or `spawn`.

**Cause.** The Rust client compares the objects' lives. HTTP's events carry none, so the other two have only ids and versions to go by.

**Fix.** `spawn` has a `life` over HTTP, and both clients compare it.

**Tests.** Python's `test_regions.py`, and TypeScript's `regions.test.js`.

**Cost.** Some fifteen bytes for each spawn.
