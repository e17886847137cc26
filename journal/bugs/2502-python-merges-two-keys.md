# Bug 2502: Python saved `{1: "a", "1": "b"}` as one field

**Found by** a tester of the clients.

**Cause.** `json.dumps` writes numbers, booleans and `None` as string keys, and the node keeps one of two equal names.

**Fix.** The client reads its own JSON back, and raises `ValueError` for a name that is there twice. A lone number as a key still becomes a string, as in the release.

**Test.** Python's `test_encoding.py`.

**Cost.** Each body is parsed once. That was not timed.
