# Bug 5501: a change that applied was called `denied` if a balancer's copy met a refused token

**Fixed.** 0.2.0 and 0.3.0 have it. A load balancer lost one node's answer to a transfer, and repeated it at another. In between the token was rotated, or its creator suspended. Python and TypeScript raised `denied`, and 10 coins had moved. A frame's events, the command line and the console had the same fault.

**Cause.** The node does not call that error `final`. But the client had made one try and had one answer, so it took the key to be in no doubt. [Bug 3502](3502-a-balancers-copy-applies-a-refused-change.md)'s fix covered only passing errors.

**Fix.** One rule replaces the list of codes: once a change has been sent, only a success or a `final` error settles it, and all else is `timeout`.
Alone, that would never tell a program that its token is bad. So before a change, a client asks `whoami`, unless a node has taken its token in the last 10 s and none has refused it since. A refusal there is a plain `denied`, since nothing has been sent.
The console reads all the time, and signs its user out at the first 401. The Rust client needed no change: it says `denied` only of calls that it has not sent.

| Weighed | Why not |
|---|---|
| `timeout` with no test of the token | A program that fetches a new token on `denied` would resend for ever |
| Trust a token until it is refused | A tool that has been idle since its token was rotated would get `timeout` for a change that could not have applied |
| Give a refused token the outcome of its key, or close that key | A revoked token could then read results and fill the log, and a revocation would no longer hold |

**Cost.** One read before a change that follows ten quiet seconds, and before each of the command line's changes over HTTP. A busy client gets `timeout` for the changes that are under way when its token ends.

**A trap.** An `expired` key is not `final` either, so it now arrives as `timeout`. The clients forgot their readings of the shards' clocks by that code, and must look at the last try's instead.

**Tests.** `tokens.test.js`, for Python, TypeScript, the command line and the console; and the first of `LostAnswers` in Python's `test_outcomes.py`.
