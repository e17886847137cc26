# Bug 1308: an event's only write was called an effect, and neither landed nor was listed

**Fixed.** It was left over from [bug 702](702-a-success-is-listed.md), and a tester of access showed it on real processes.

**How it showed.** The write timed out as its target's owner died. The answer had `had_effect`, so a caller must not repeat it, but the write never came.

**Cause.** A letter that timed out left the outbox, and such a handler is not listed.

**Fix.** That letter stays until it has a receipt. Listing the handler instead would bring bug 702 back.

**Test.** The last of `saved-work-stays.test.luau`.

**Cost.** Such letters take room in the channel to a failed shard, and land when it is back.
