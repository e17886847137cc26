# Bug 3701: a failed send vanished if its sender had gone before the reply

**Partly fixed.** A tester of the core found it on real processes, with no fault. An object sent with a `reply`, and destroyed itself in a later turn. The send failed, and was on no list. 0.2.0 does the same.

**Cause.** Such a failure goes only to the reply's timer, which had ended with its object.

**Fix.** If the sender has gone, a failure with no effect goes on its list as a plain send.

**Elsewhere.** The timer is also gone after `world.cancel`, and once it has run with `timeout`. Those are not listed: the script has given the answer up or been told, and a script that cancels often would fill its creator's lists.
A sender whose id is made again before the receipt comes counts as having cancelled.

**Left.** A tester of the fix showed that the failure can come while the handler that will destroy its sender still runs. The reply then ends with the object's other timers. Its letter has gone by then, and the timer does not hold the send. That has a marked test.

**Cost.** None.

**Test.** `failed-sends.test.luau`.
