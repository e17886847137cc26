# Bug 1607: the console refused good tokens, showed old data as fresh, and lost edits

**Found by** a tester of the console.

**How it showed.** A token with regions was refused, and a login token saw no avatar. A frozen map said that it was 18 ms old, and one odd `position` stopped it. Six maps made a healthy node look down. With full storage, a change of page lost the edits.

**Cause.** The check of tokens lacked `~`, and the inspector could only watch. Only a successful draw wrote the age. Each map held one of the browser's six connections. A draft that could not be stored lived in its editor.

**The fix.** The inspector polls for a login token. The age has its own timer, and positions are checked. Three maps may stream, and a fourth says that it is not live. A draft that cannot be stored stays in the tab, which asks before it closes.

**Tests.** `crates/console/tests/honesty.test.js`, in Chromium.

**Cost.** A fourth visible map at one node shows no objects.
