# Bug 1704: an object that is made again while a region's stream reconnects comes as a view

**Open.** Found by a tester of reports.

While a Python or TypeScript client changes nodes, an object is deleted and another takes its id. The stream gives a view with the right contents, but no `delete` or `spawn`.

**Cause.** The Rust client compares the objects' lives. HTTP's events carry none, so the other two have only ids and versions to go by. A fix would put the life in `spawn`.

**Test.** `test_an_object_that_is_made_again_meanwhile_is_deleted_and_spawned` in Python's `test_regions.py`, marked as expected to fail.
