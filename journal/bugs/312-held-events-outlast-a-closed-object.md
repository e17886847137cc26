# Bug 312: events that were held for an upgrade hung when a deploy closed their object

**How it showed.** In seed 10000904 an object stood idle for 29 s on a healed cluster, and a score of its events timed out. It failed in the words of [bug 171](171-event-times-out-after-healing.md), but was a fault of the product.

Seed 10202264 showed it as a `conflict` after 30 s, for an event that stood in line behind the held one. This fix alone mends that seed.

**Cause.** The object was [draining](61-upgrade-never-comes.md), so an event was held for the new code. A rollback then left the script unfit for the state, which closes the object. Closing answered the
parked and shelved events, and forgot the held one. Its avatar's later events stood behind it. It woke only at its deadline, and then ran on the old code.

**Fix** (`begin_upgrade`, in `owner/upgrades.rs`). Held handlers are shelved before the object closes. So callers get `conflict` at once, and sends and timers wait for code that fits.

**Test.** `an_event_that_is_held_for_an_upgrade_is_answered_when_a_deploy_closes_its_object`, in `stories/needs.rs`. Without the fix the event is held for 19.8 s.

**Cost.** None.

**Independent review.** It held an event, its avatar's next one and a send. Then came an unfit deploy, an `_upgrade` that raises, a further version, a rollback or the script's deletion,
each also with a crash before or after. Every event was answered within half a second, and the send ran once when code fitted again.
