# Folders in a format that is no longer written

Version 0.4.0 writes formats 8 and 9. A folder of 0.2.0 is in format 7, and so is one of 0.3.0 whose upgrade was never finished.
Recovery refused any format below the oldest that the build speaks, so those folders would not have opened.

| Option | Cost | Verdict |
|---|---|---|
| Keep writing format 7 | 27 switches in 49 places stay for good | No |
| Leave the number at 7 and write format 8, as 0.3.0 did with format 6 | 0.2.0 would open such a folder again, and meet records that it cannot read | No |
| Refuse, and have the operator go through 0.3.0 | A release's folder would not open in a later one | No |
| Raise the folder to format 8 as it is opened | A node that is started on 0.4.0 by mistake, beside nodes of 0.2.0, cannot go back to 0.2.0 | Chosen |

Formats only add, so nothing needs converting: the start does what `upgrade finish` would have done.
The mistaken node cannot link to its peers, and says why. Its operator upgrades the rest, or empties its folder. Nothing is lost either way.
