# Bug 74: the console bought twice, or showed an old answer as a new success

| How it showed | Cause | Fix |
|---|---|---|
| "ada buys" lost its answers for 2 s, and the next press bought again | Three tries were spent in 1.4 s, and the key was dropped | The demo's buttons keep their key as the forms do, and offer "Start afresh" |
| Red was sent and its answer lost, then blue, then red. The page showed success, and the state stayed blue | The resend's answer passed for a new one | It is labelled as the earlier try's, and the next press is a new request. Dropping the key at blue was tried first, and bought twice (bug 205) |
| A purchase whose trade timed out said "It may still apply" at every press, and never bought | A `timeout` that the key had kept passed for a lost answer | The owner ends such a message with fixed words (`Error::kept`), and the page takes it as final |

For the last, the gateway could have listed the timeouts that are in doubt, and called the rest final. A new kind of doubt would then buy twice. So the owner marks what it
keeps, and all else stays in doubt. The words tell a person at the command line the same.

An independent review found the same for a handler's own `refused` or `stale` after a lost answer, so those are marked too. A reload between tries, a kept
`timeout` of 3,000 bytes and a handler's `overloaded` held.

**Tests.** `crates/console/tests/answers.test.js`, and "in the demo world a lost answer is asked for again" in `changes.test.js`. That one used to
require the second purchase.

**Cost.** After a lost answer, a second purchase takes one more press. A kept `timeout`, `refused` or `stale` has a longer message.

An independent review tried a 502 followed by a 429, and a reload between two presses of "ada buys": each bought once. Another event before the resend bought
twice, which this fix caused ([bug 205](205-another-event-drops-the-key.md)), and so did a rotated token
([bug 206](206-a-rotated-token-drops-the-key.md)).
