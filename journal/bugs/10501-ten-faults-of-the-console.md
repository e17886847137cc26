# Bug 10501: ten faults of the console

**Fixed.** 0.3.0 has them. None lost data.

| Fault | Fix | Tests in `crates/console/tests` |
|---|---|---|
| Live panels lost scroll positions and the focus | All of them go through `refill`, which changes only the elements that differ. A log pauses while it is scrolled, since its lines would otherwise leave it. | `places` |
| Saved failures had no screen | A card on the object's page and beside its traces lists, retries and clears them | `saved-failures` |
| Routine refusals hid the trace that was sought | Filters by avatar, handler and outcome, and older pages | `diagnosis` |
| A creator was offered what acts for an avatar | Those fields and the demo's buttons are off, and say why | `refusals` |
| Top listed feeds, shards' addresses and game servers' names | The owner marks a sample that belongs to no object, so the command is mended too. A game server's listings had a queue under its bare name, which a creator of that name would have shared. | `diagnosis` |
| A reload forgot which node had failed | The overview lists the latest takeovers with their causes, apart from other moves | `failures` |
| A suspension read as a revoked token | The sign-in page gives the node's reason | `refusals` |
| Pages were wider than a phone | The navigation and the logs wrap | `places` |
| A misspelt name read as an empty one | An empty answer makes the page look the name up | `refusals` |
| Dots, spaces and 3 MB of arguments got the browser's errors | The functions that build every path, form and body refuse them | `refusals` |

Saving and restoring each panel's scroll position and focus was weighed. It would not keep a selection or a click that is under way, and three panels already had a guard of their own for those. `refill` replaces all three.
