# Bug 75: the console rolled back to rejected code, and lost or hid scripts

| How it showed | Cause | Fix |
|---|---|---|
| Good v1, bad v2, roll back, bad v3, roll back: v2 ran | The page went by the order of deploys | A script's description has `fallback`: of the older versions, the one that ran last |
| A rollback lost its answer. The page said "changed from somewhere else", and the next press went two back | It did not know its own change | It says that the change has applied, and chooses no version for the next press |
| A version that was deployed while the page asked "Delete?" was gone for good | A deletion named no version | `DELETE` takes `replaces` |
| The link of a creator's object with an operator's script opened a new script, whose deploy hid the operator's | The link assumed that the script was the creator's | The editor says so, and asks before it deploys. A creator may not read the operator's code |
| A rollback past a `state_version` made objects refuse every event | | The description has `state_versions`, and the page asks first. It cannot refuse: after a failed upgrade that rollback is the way out |
| With its machine's switch dead, the page blamed six healthy nodes, and showed old coins | See bug 76 | The page says that its node is cut off, and links to others |

Small wrong displays, all mended: a region's list after a spawn, "unsaved" after Discard, a deleted door that looked shut, the result of a
handler that destroys its object, and "No prints or errors yet" for a log that the viewer may not see.
The count of objects still takes in scripts, since no shard counts them apart. The page and `status` now name it so, and it leaves out the directory's own two objects.

The fix of bug 40 later had a cut-off node refuse every token. The page missed those words, and at a reload took the refusal for a bad token. Both are mended.

**Tests.** `versions.test.js`, `answers.test.js` and `cut-off.test.js` in `crates/console/tests`.

**Cost.** Two more fields and one more parameter in the HTTP API.

An independent review tried longer chains of deploys and rollbacks, a rollback that lost one answer, a deploy between a deletion and its resend, and a deploy
while the page asked about `state_version`. The right code ran after each. It did not try the cut-off page or the small displays.

An independent review of the count read `status` after an upgrade from 62b93f0, after a restore, with a node killed or paused, and after loads of 180,000 objects.
It was exactly the objects and scripts, except that a deleted script still counts, since its record stays. The page was not opened.
