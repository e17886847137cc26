# Bug 536: a door served one visitor at a time

**Partly fixed.** Found by an independent tester. It came with the fix of [bug 462](462-a-view-is-held-across-an-effect.md), and no release has it.

**How it showed.** A door counted its visitor's keys, wrote to or called the visitor, and set a field. At 100 visitors a second and 40 ms it served 27 of 300, and 62b93f0 served all.

**Cause.** Any view made a handler claim the fields that it might overwrite, though no two visitors viewed the same object.

**Fix** (`fields_for_views`, in `owner/sightings.rs`). A view of the event's own avatar makes no claim.

**Second fix** (`owner/claims/views.rs`). A door that read a switch still went one at a time. Handlers that share the gate now also share such a field, if they have seen the same values of the same objects, since none then holds an older view than another.
Only those share that wait for a write to an object which they have not viewed, and read nothing after it. Any other could learn something newer, which was [bug 579](579-a-sharer-learns-a-newer-price.md). Nor does one that has viewed a holder's avatar. The log keeps the claim but not the views, so after a failover newcomers wait for the holders once.

**What is open.** Handlers still go one at a time if what they read keeps changing, if each reads another object, if they call, trade or read again, or if their code is not plain. After one change, so do those that come while the earlier holders finish.
A constant is no proof against an older view, since the view can choose the branch that sets it. To share among those with no object in common was tried, widened bug 579, and was undone. No fix is left to try that keeps bug 462's cases right.

**Test.** `crates/cli/tests/bugs/crowds-at-a-door.test.luau`. Two cases failed without the first fix and one without the second. Six hold that a newer record is kept. A call, and a field that keeps changing, are marked.

**Cost.** Bug 462 is open again for a view of the avatar, as in 62b93f0, and has a marked test for that. A handler that joins others looks at each of them.

**Independent review.** On five nodes 40 ms apart, three doors each served 300 of 300 visitors. One that trades, then writes to its visitor and then sets a field served 20 of 300, where 62b93f0 served all. That fits the documented rule for the gate.

**Independent review.** On 3f9489f9 six doors served 300 of 300 at 40 ms. There and on 39621966, in 6,400 events of random handlers with views, timers and calls back, some under kills, none hung, and the one `conflict` was for a call back's write.
But sharing let an older view win again. A handler that shared a field read the board after its call and recorded price 2, and a slower sharer then wrote 1, in 10 of 10 runs and in none on 84252f0a. On 39621966 a first read of any other object was enough to share.

**Independent review.** On 5595b83c three doors that read a switch and write each served 200 of 200 at 40 ms, where 84252f0a served 17 at most. Through two kills and two pauses of their owner, 40 doors served all 480 visitors, and kept the newest price and the right count.

With [the gate](../gate.md), a door that counts by `+=` goes side by side whatever it has read. One that assigns a shared field after its write goes one at a time.
