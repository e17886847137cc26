# Bug 301: a wrong guess about a callee refused its call back

**Partly fixed.** A purse paid a bank 300 ms away, and its client then had it pay a nearby purse. Both callees' handlers were named `receive`. The bank's call back got `conflict`, so the
gold was debited and never credited. Release 62b93f0 ran that call back as a handler of its own, which is [bug 19](bug-19-call-back-oversells.md).

**Cause.** After 100 ms a caller with requests behind it goes by what other callees of that name have said. It then held no claim, and nothing noted who passed it, so any call back that wrote was refused.

**Fix.** Such a caller keeps the record that one which parts a circle keeps, so a call back or a gift gets a place before or after those who have passed. Every turn of the object updates these records,
so there are 32 at most. A caller that has used nothing takes the gate and does not guess.

An independent review found that a link which is always slow was taken for a failure. A caller now asks for three of the round trips that its node has measured to the callee's (`intake.rs`), up to half of the call's timeout.
A first try went on asking for as long as the callee's node was heard. That failed: nodes that share no group send each other nothing, so a healthy one is silent too.
Since [bug 305](bug-305-waiting-call-back-is-refused.md), a call back after a guess may also wait.

## What is left

A call back is still refused if later events have clashed both with it and with its caller. Only the first late callee that differs from its namesakes is at risk: its answer ends such guesses for that script and name under that owner.
It is late if its link has become slow in the last 30 s, if its node has not been heard in that time, or if it is held up for another reason, such as a failover or a slow commit on the caller's own node.

The first of these looks like a failure for as long as it lasts, so no rule serves it. The second has a fix left to try: every node could keep a round trip to every other, or be given the cluster's longest.

The other choice is never to guess. Then each call to a failed callee holds the gate until it times out, and its object's calls to healthy ones wait, against promise 5. `19-callees.test.luau` requires that they do not.
[Bug 380](bug-380-question-delays-its-client.md) shows why no rule gives both.

**Test.** `crates/cli/tests/bugs/301-wrong-guess.test.luau`. The case of a link that turns slow is marked. The four of a steady link failed before the longer wait.

**Cost.** While a guess is under way, a turn that uses something new logs the guesser's claim again. Where a round trip takes over 33 ms, the delay of bug 380 is three of them, and not 100 ms.

**Independent review.** The longer wait was run with steady links of 40 to 700 ms and three timeouts, also on 62b93f0. All 12 cases left the same gold as the release, where the build before lost a call back in six.
At 700 ms with the default timeout, the event's answer is `timeout` though its work is done, before this change too. The release, which asks no question, answered in time.
