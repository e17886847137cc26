# Bug 536: a door served one visitor at a time

**Partly fixed.** Found by an independent tester. It came with the fix of [bug 462](bug-462-a-view-is-held-across-an-effect.md), and no release has it.

**How it showed.** A door counted its visitor's keys, wrote to or called the visitor, and set a field. At 100 visitors a second and 40 ms it served 27 of 300, and 62b93f0 served all.

**Cause.** Any view made a handler claim the fields that it might overwrite, though no two visitors viewed the same object.

**Fix** (`keep_fields_for_views`, in `owner/sightings.rs`). A view of the event's own avatar makes no claim.

**What is open.** A door that reads any other object, such as a switch, still goes one at a time. Its rivals can see a newer switch, so it could store an older view.
A constant is no proof against that, since the view can choose the branch that sets it. To claim a field only against those who view the same object would not help, since all view the switch.

**Test.** `crates/cli/tests/bugs/536-door.test.luau`. Two cases failed without the fix, and the switch's is marked.

**Cost.** Bug 462 is open again for a view of the avatar, as in 62b93f0, and has a marked test for that.

**Independent review.** On five nodes 40 ms apart, three doors each served 300 of 300 visitors. One that trades, then writes to its visitor and then sets a field served 20 of 300, where 62b93f0 served all. That fits the documented rule for the gate.
