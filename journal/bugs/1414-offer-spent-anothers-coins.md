# Bug 1414: an offer spent the coins of a later avatar of the same name

**Found by** a tester of goods.

**How it showed.** `cy` offered 10 coins to a handler that slept, and was deleted. A new player took the name, and paid.

**Cause.** An offer with no stay named its avatar and nothing more.

**The fix.** When a turn ends with such an offer unused, the avatar's shard is asked for its version, and that is logged with the handler. A trade then takes only from an avatar that had been made by that version. The answer also says how long ago the name was last freed, which covers the time of asking.
The version travels in the warrant's field for a stay, under its highest bit. A review found that a token with regions could have named such a number before an upgrade was finished, so that bit now counts only without regions.
Comparing the offer's age with the avatar's would need no question. But clocks may differ by 2%, which after a sleep of 30 days would refuse every avatar that was under 14 hours old at its offer.

**Tests.** The last three in `stories/speakers.rs`.

**Cost.** One question and one record for such a handler, whose trade waits for the answer. If the owner fails before that comes, and the name was freed in the last 20 minutes, the offer ends. Offers that were logged in the earlier format stay unbound until their next wait.
