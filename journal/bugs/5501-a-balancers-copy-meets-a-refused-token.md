# Bug 5501: a change that applied is called `denied` if a balancer's copy meets a refused token

**Open.** A tester of the clients found it, and 0.2.0 has it too. A load balancer lost one node's answer to a transfer, and repeated it at another. In between the token was rotated, or its creator suspended. Python and TypeScript raised `denied`, and 10 coins had moved. A stalled copy can also land after a creator is resumed.

**Cause.** The node does not call that error `final`. But the client has made one try and had one answer, so it takes the key to be in no doubt. [Bug 3502](3502-a-balancers-copy-applies-a-refused-change.md)'s fix covers only passing errors.

**Why it is open.** The client gets the same bytes as for a token that was refused all along, so it cannot tell. The node could, by the key.

| Weighed | Why not |
|---|---|
| Say `timeout` for every change whose token is refused | A program that fetches a new token on `denied` would instead resend for ever, with or without a balancer |
| Give a refused token the outcome of its key, or close that key | A revoked token could then read results and fill the log, and a revocation would no longer hold |

**What a caller can do.** Behind a balancer that repeats requests, send a change that was `denied` again under the error's `key`, with the holder's new token. Keys belong to the holder, so that applies once.

**Test.** `test_a_change_that_applied_is_not_called_denied_when_a_balancers_copy_meets_a_suspension`, in Python's `test_outcomes.py`, is marked.
