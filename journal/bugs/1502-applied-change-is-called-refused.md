# Bug 1502: a change that had applied was called refused or denied

**Found by** testers of the clients and of the tools. A refund timed out, and its resend raised `refused` or `denied`. A load that had made half of its objects raised `refused`.

**Cause.** Python, TypeScript, the console and two parts of the command line each had a list of the errors that settle a doubt, and each list lacked something. The clients also ended a doubt at any success under its key, though a key belongs to one object. A body that broke off was `invalid`.

**Fix.** `Error::is_final` is the one list, and the gateway shows it as `final`. While a try is in doubt, a caller is told `timeout` for any other error. Clients never end a doubt, which is simpler than keeping it by request and always true. A broken body is `refused`, and a half-done load `timeout`.
A flag from the owner was not built: released Rust clients could not decode it, and an owner frees a client's key only for the transient codes.
The first fix covered one request, and a tester showed that a load whose second batch was refused still raised `refused`. Both clients now put its key in doubt.

**Tests.** "a load that has made objects is not called refused" in both clients, `only_an_error_that_every_try_would_get_is_final`, Python's `Settling`, and TypeScript's "another object's success under the same key settles nothing".

**Cost.** A key that was once in doubt gets `timeout` for later refusals, until 100,000 newer doubts have pushed it out.
