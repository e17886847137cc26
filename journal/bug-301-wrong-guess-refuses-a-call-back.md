# Bug 301: a wrong guess about a callee refused its call back

**Partly fixed.** A purse paid a bank 300 ms away, and its client then had it pay a nearby purse. Both callees' handlers were named `receive`. The bank's call back got `conflict`, so the
gold was debited and never credited. Release 62b93f0 ran that call back as a handler of its own, which is [bug 19](bug-19-call-back-oversells.md).

**Cause.** After 100 ms a caller with requests behind it goes by what other callees of that name have said. It then held no claim, and nothing noted who passed it, so any call back that wrote was refused.

**Fix.** Such a caller keeps the record that one which parts a circle keeps, so a call back or a gift gets a place before or after those who have passed. Every turn of the object updates these records,
so there are 32 at most. A caller that has used nothing takes the gate and does not guess.

## What is left

A call back is still refused if it has to wait, or if later events have clashed both with it and with its caller. Only the first slow callee that differs from its namesakes is at risk: its late answer ends such guesses for that script and name under that owner.

The other choice is never to guess. Then each call to a failed callee holds the gate until it times out, and its object's calls to healthy ones wait, against promise 5. `19-callees.test.luau` requires that they do not.
[Bug 380](bug-380-question-delays-its-client.md) shows why no rule gives both.

**Test.** `crates/cli/tests/bugs/301-wrong-guess.test.luau`. Its last case is marked.

**Cost.** While a guess is under way, a turn that uses something new logs the guesser's claim again.
