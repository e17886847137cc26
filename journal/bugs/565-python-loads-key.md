# Bug 565: a Python load's key means something else over HTTP

**Open.** It is an error, and nothing applies twice. Found by an independent tester.

**How it showed.** A load that Python had made under the key `L` got `exists` when it was sent over HTTP under `L`. 62b93f0 did the same.

**Cause.** Python sends a load in batches, each under `L#N`, where N counts the objects before it. The node adds each line's number, so the first object's key is `L#0#1` from Python and `L#1` over HTTP.

**Left to try.** The route could take the number of a batch's first line, so that Python could send `L` itself. A load that 62b93f0's client left in doubt would then get `exists` from the new client for a day,
which is the same error in the case that the manual tells callers to use. So it was not built.

**Test.** `test_a_loads_key_means_the_same_over_http` in `clients/python/tests/test_client.py`, marked.
