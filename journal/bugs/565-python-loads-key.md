# Bug 565: a Python load's key means something else over HTTP

**Fixed.** It was an error, and nothing applies twice. Found by an independent tester.

**How it showed.** A load that Python had made under the key `L` got `exists` when it was sent over HTTP under `L`. 62b93f0 did the same.

**Cause.** Python sends a load in batches, each under `L#N`, where N counts the objects before it. The node adds each line's number, so the first object's key is `L#0#1` from Python and `L#1` over HTTP.

**Fix.** The route takes `loaded_before`, so Python sends `L` itself with each batch. The node numbers objects and not lines, since a file's blank lines would shift the keys again.
Dropping the number from the key was simpler, but an id that is listed twice would then count as created twice. A load that an older Python client left in doubt gets `exists` from the new one, so the changelog says to settle it first.

**Test.** `test_a_loads_key_means_the_same_over_http` in `clients/python/tests/test_client.py`.
