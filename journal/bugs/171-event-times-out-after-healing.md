# Bug 171: an event timed out long after the cluster had healed

**How it showed.** In seeds 9205020 and 9217891 a storm ended at 4 s, and at 32 s an event timed out, for which the checker `errors` found no cause.

**Cause.** The checker was wrong. Both events had stood for 29 s behind real work, at an object that had been sent more than it could do in that time.
They joined their lines before any pace was known, began with 0.6 s left, and ran to their ends after their clients had given up.

`errors` accepts that only if the object never stood idle, and it saw gaps of 62 and 222 ms. In both, a deploy from the storm was about to take effect. The object
was [draining](61-upgrade-never-comes.md): its last handler of the old code slept, and the line's events were held for the new code. They ran within 7 ms of its end.
The checker knew nothing of upgrades, and a sleep takes no claim.

A relative of [bug 200](200-avatar-stays-refused.md) and a cost of the gate were both wrong guesses. So was that `_upgrade` itself took the time.

**Fix.** `Course::drains`, in the simulator's `check/claims/course.rs`, counts the sleeps that an object's last `_upgrade` had to wait for. Nothing else is newly excused.

**Tests.** On the code that showed them, both seeds fail without that change and pass with it. `an_event_that_is_held_for_an_upgrade_runs_as_soon_as_the_last_sleeper_has_ended`,
in `stories/needs.rs`, holds the product to what the checker now assumes. It passed before too.

**Cost.** None in the product.

**Two more seeds.** 10000904 failed in the same words, and was a real hang: [bug 312](312-held-events-outlast-a-closed-object.md). In 10014070, `service` found no cause for a refusal. The line had served two turns of 2 s each when it refused,
and three quick ones while the answer was on its way. The checker judged the pace at the answer's arrival, and now also at the moment when the turn was undone.
