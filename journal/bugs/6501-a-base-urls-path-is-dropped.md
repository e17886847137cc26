# Bug 6501: Python and the console dropped the path of a base URL

**Fixed.** 0.3.0 has it. A proxy served the live world at `/`, and a restored copy with the same tokens at `/rehearsal/`. A Python client for the copy minted 500 coins in the live world.

**Cause.** The client used only the URL's host and port. The console asked for `/v1/…` from the root in the same way, and the command line doubled the slash after a URL that ended in one.

**Fix.** Every client keeps the path. Python and TypeScript refuse a URL with a query, a fragment or a password, which they would drop or garble.
A proxy that rewrites a path also decodes it, so an id such as `ada/failed` or `..` could reach another route. Both refuse such an id before they send it.

**Tests.** `addresses.test.js`, and `Addresses` in Python's `test_encoding.py`.
