# Bug 205: the console bought twice if another event came before the resend

It came with the fix of bug 74, and an independent review found it. 62b93f0 buys once.

On the Objects page, a purchase loses its answer, and the page says that doing it again within two minutes is safe. The user sends another buyer's
purchase to that stall, even one that fails, and then the first again. The first buyer pays twice.

`change` in `crates/console/assets/api.js` kept one key for each object, so any other change to it dropped the key. It now keeps one for each change.

The test is the first in `crates/console/tests/resends.test.js`. The cost is one more press for someone who does want the same change again.

An independent review tried the fix with a failed purchase in between, two purchases in doubt across a reload, "Start afresh", and a spawn and a
change of script whose answers were lost. Nothing applied twice, and no old answer passed for a new one.
