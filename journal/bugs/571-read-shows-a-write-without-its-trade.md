# Bug 571: a read that waits for a verdict can show a write without the trade that came before it

**Fixed.** A client's read that has been overtaken now waits again, and its object takes no new hold meanwhile. See [drafts](../drafts.md). The rest of this page is from before that. Found by an independent tester. 62b93f0 has it too.

**How it showed.** Four buyers shared an avatar. Each bought an apple, waited for the answer, and then counted it in the avatar's state. At 20 ms, 25 of 376 reads showed a count above its apples. With one buyer none of 391 did.
Nothing is lost. Such a view has an `age_ms` above 0, which covers the missing trade.

**Cause.** A purchase is answered before the buyer's owner hears the verdict, and a plain write does not wait for that. A read waits for the trades that were undecided when it came, and then shows the object as it is.
That can hold a later write, and lack a later trade.

**Tried.** The read waited again while any trade was undecided. It then never ended on an object whose trades overlap, such as any busy stall: `a_read_waits_only_for_the_trades_from_before_it` failed. That is worse, so it was undone.

**Why not otherwise.** To show the state from the read's arrival with only the awaited verdicts would give a view that no version ever had, and clients order views by their versions.
To make plain writes wait for verdicts would let a failed stall hold up all writes to its buyers, against promise 5. To answer a purchase only once the buyer has the verdict would add a round trip to each, and make it depend on the buyer's owner after it has been decided.
That last way would be right, and is a change of the trade's protocol that has not been built.

**Test.** `a_read_that_shows_a_write_shows_the_purchase_that_was_answered_before_that` in `crates/sim/tests/stories/undecided.rs`, which is marked.
