# Bug 200: after one slow event, a part of an avatar's purchases was refused for good

An independent review found it while it tried the fix of [bug 55](55-avatar-times-out-for-good.md). Refused purchases move nothing.

**How it showed.** One avatar bought 25 times a second, with a round trip of 40 ms. Every second purchase made a fresh read before its trade. All were served
until one event of 0.6 s. Half a minute later, 7 to 16 of 50 were still refused as `overloaded`. A failover did the same, as did a handler that counts and then trades.
62b93f0 served the first load again, so this was a regression.

**Cause.** A standing line is slower than none. Its turns start again side by side, so the short ones end early once more, lose their votes and run a third time.
The line refused only its excess, which kept it exactly full. So the same load had two steady states, and one slow event moved it from the good one to the bad.

**Fix** (`owner/precedents.rs`). A line that has refused one event refuses all new ones until it is empty. The load then has a fresh start, so any load that is served
in full from a fresh start is served again, whatever its handlers do. A load that is never refused sees no change.

With that alone, a load that is always too much had a few timeouts after each fresh start, among those that had joined before any pace was known.
So a draining line also judges its last eight, counts the turn at its head and the event's own, and refuses a waiter when it wakes and not after one more run.

Letting an early turn keep its vote would mend the first load with no refusal. It was not built: the earlier event may need or count the items that the vote holds.

**Tests.** `crates/cli/tests/bugs/load-after-a-slow-event.test.luau`, and `a_load_of_unequal_events_that_was_served_in_full_is_so_again_after_a_fault` in `stories/steady.rs`. Both failed first.

**Cost.** Refusals come in spells. A spell lasts until the line is empty, which is about a quarter of the events' timeout, and it also refuses that client's quick events for that avatar and object.

**Independent review.** It ran 160 mixes of five kinds of event for one avatar, at 11 to 67 a second, through slow events, cuts, slow links and crashes. Items and order were kept, no refused event
sold anything, and none timed out 12 s after the fault. Ten loads that had begun clean were being refused by then, and were followed for a minute. Three are too much with no fault, and
have a spell every 12 s or so, where 62b93f0 times out for good. The other seven had one spell of 4 to 7 s, up to 17 s after the fault, and none after it. 62b93f0 served six of those in full.
