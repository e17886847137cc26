# Bug 205: the console bought twice if another event came before the resend

It came with the fix of bug 74, and an independent review found it. 62b93f0 buys once.

On the Objects page, a purchase loses its answer, and the page says that doing it again within two minutes is safe. The user sends another buyer's
purchase to that stall, even one that fails, and then the first again. The first buyer pays twice.

`change` in `crates/console/assets/api.js` kept one key for each object, so any other change to it dropped the key. It now keeps one for each change.

The test is the first in `crates/console/tests/resends.test.js`. The cost is one more press for someone who does want the same change again.
