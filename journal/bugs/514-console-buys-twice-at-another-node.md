# Bug 514: the console bought twice after it had said that a resend was safe

**How it showed.** Found by an independent tester, on real processes. The page's node failed during a purchase. The page offered both a safe resend and a link to another node, and doing both bought twice. So did a resend that met a rotated token.

**Cause.** The key was kept in storage that belongs to one node's page. And a resend's 401 was taken for the key's outcome, so the key was forgotten.

**Fix.** The link takes unsettled keys along in its fragment, and the advice says where it holds. A resend's 401 leaves the change unsettled.

**Test.** The last two in `crates/console/tests/resends.test.js`, seen failing first.

**Cost.** The link holds the unsettled requests. They are taken out of the address bar on arrival.

**Independent review.** In Chromium, the first report's 12 rounds each bought once, with a paused node, a killed one and a rotated token. So did two unsettled purchases that went with a draft over two links and through reloads, on to a third node or back to the first. A later purchase was a new one. No fault was found.
