# Bug 8402: roll calls multiplied without end

It was never released.

**How it showed.** The log's test of garbled messages did not end, and took 90 GB. Nearly all its time was in `call_roll`.

**Cause, from the code.** A member answers a roll call with any later enrolment that it knows, and the owner took that. If the enrolment seemed to be from a later reign, the owner's own enrolment of the living boot could not outrank it.
So each answer changed the roll, each change called three members, and each of those told of the later enrolment again. A garbled term makes such an enrolment. An owner that has been deposed and has yet to hear of it might meet a true one.

**Fix.** An owner takes only earlier reigns' enrolments from such an answer.

**Test.** `garbled_messages_cause_no_panic`, which hung without the fix.
