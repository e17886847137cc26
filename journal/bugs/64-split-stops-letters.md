# Bug 64: after a split, one slow call stopped a creator's other letters

With one call of 50 s open while nodes joined, 47 of 55 quick calls between the same two shards timed out.

**Cause.** A letter from before a split keeps its old session, so nothing ties later letters to it. They were all kept back until it had its receipt.

**Fix.** Old letters take their places in their channel's present order, so none waits for a receipt (`owner/admission.rs`). The first fix kept later letters back only behind an old
send, and let old writes and calls go in no order. That was [bug 336](336-writes-swap-after-a-split.md).

**Test.** `a_slow_call_from_before_a_split_holds_up_no_other` in `crates/sim/tests/stories/channels.rs`.

**Cost.** None.

An independent review tried a real cluster that grew from 16 shards to 36 and then lost a node, while 12 calls of 30 s were open. All 3,284 quick
events between the same objects were answered within 0.25 s, and their sends and writes applied once, the sends in order.
