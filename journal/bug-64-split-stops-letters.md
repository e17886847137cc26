# Bug 64: after a split, one slow call stopped a creator's other letters

With one call of 50 s open while nodes joined, 47 of 55 quick calls between the same two shards timed out.

**Cause.** A letter from before a split keeps its old session, so nothing ties later letters to it. They were all kept back until it had its receipt.

**Fix.** Only an old send keeps them back, and a send is answered once it starts or is logged (`owner/outbox.rs`). No order is promised between an open
write or call and another handler's letters. Letting later letters go once an old send had been taken would not do: a new owner
of the receiver may have lost it, and would take them first.

**Test.** `a_slow_call_from_before_a_split_holds_up_no_other` in `crates/sim/tests/stories/channels.rs`.

**Cost.** None.

An independent review tried a real cluster that grew from 16 shards to 36 and then lost a node, while 12 calls of 30 s were open. All 3,284 quick
events between the same objects were answered within 0.25 s, and their sends and writes applied once, the sends in order.
