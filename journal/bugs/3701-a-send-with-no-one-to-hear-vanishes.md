# Bug 3701: a failed send vanished if its sender had gone before the reply

**Fixed.** A tester of the core found it on real processes, with no fault. An object sent with a `reply`, and destroyed itself in a later turn. The send failed, and was on no list. 0.2.0 does the same.

**Cause.** Such a failure goes only to the reply's timer, which had ended with its object.

**Fix.** If the sender has gone, a failure with no effect goes on its list as a plain send.

**Elsewhere.** The timer is also gone after `world.cancel`, and once it has run with `timeout`. Those are not listed: the script has given the answer up or been told, and a script that cancels often would fill its creator's lists.

**The rest.** A tester of the fix showed that the failure can come first, and the sender go before the reply has run. The reply then ended with the object's other timers, whether it was due, waiting in the line or to be tried again.
Its letter has gone by then, so the reply itself is listed, with its `error` and `context`, as a send from the object to itself. A retry runs it on an object that has that id again.
A sender whose id was made again before the receipt came used to count as having cancelled. An object that is younger than the reply's timer is now not taken for its sender.

| Not chosen | Why |
|---|---|
| Keep the letter until the reply has run | A new owner would send it again, and it could apply after the reply had said that it failed |
| List the send at once, and take it off when the reply has run | A retry by hand in between would repeat a send that the script may repeat too |
| Keep the send in the reply's timer | Large arguments would need room there, and could make the reply wait or time out |

**Cost.** A removal looks at each of its object's timers. A script's own timer that a node of 0.2.0 has set lacks the mark below, so it is listed too if it passes a failed reply's arguments on.

**The retest** found two faults. A reply was known by its arguments, so a script's own timer that passed those on was listed too. Such a timer's number now has a high bit set, which any release can store.
At first the replies had that mark instead, so one that a node of 0.2.0 had set still vanished. One entry too many on a list loses nothing.
And the sender's age was held against the letter's number, which a restore gives anew. The timer's number is in the letter, and stays.

**Tests.** `failed-sends.test.luau`, and the seeded story `each_failure_is_heard_or_listed_once_whenever_its_sender_goes`. `continued.rs` has a reply of 0.2.0.
