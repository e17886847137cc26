# Seeing one's own changes without chasing them

**Problem.** A script must see its own finished writes, calls and trades. A node keeps one replica for all its scripts, so
the first design raised that replica for everyone: after any script's change, no read was served until the replica had
caught up with it.

**How we knew.** Two of 200,000 simulator seeds broke promise 5: a read took 265 ms, and another got `stale`. Both had a
paused node, which had nothing to do with it. By the time that each fetch came back, a neighbour had finished another change,
so the reader fetched again. A story with no fault at all reproduced it: at 40 ms, while one object calls a target every
2 ms, another's read of that target gets `stale`.

The usual seeds are too sparse for this. Another 240,000 passed on the faulty code. So we packed the same requests into a
sixth of the time, with one failed node, and ran 60,000 such seeds on each design.

| Design | Commit | Dense seeds in which a read was too slow |
|---|---|---|
| Each object that changes a target notes when, in a fixed table. A read waits only for its own object's changes. | `001397b` | 100 of 60,000 |
| The table holds each pair's revision and errors too, and the three rules below | `f24a1fd` | 1 of 60,000 |
| The revision is back on the replica, and the table holds only times | `f78adb6` | 2 of 75,000, both of a `read_all` |

**What the first design missed** is that an object's own other handlers can keep a read chasing just as well. It cannot
ignore them, because a version that one handler was told must not go back for another. Three rules make the chase end:

- A fetch's answer holds every change whose receipt left the owner before it. So its readers are woken at once, ahead of
  the receipts behind it.
- A receipt raises the replica when its handler gets it, not when it arrives.
- An error tells the script no version, so it matters only to reads that begin after it.

**A wrong guess** was that a lost slot in the table costs one more fetch. Two busy pairs that share a slot keep evicting each
other's revision, and chase for as long as they stay busy. With the three rules, a revision shared by the whole node does not
chase, so it needs no slot. The table now only shortens waits, and a collision cannot do much harm.

The last two failures were a `read_all` whose objects fell behind in turns. It now fetches them together (`2d4df72`).

**Not built.** A receipt could carry the object's view, which would end every chase. It would add the object's state to each
remote write and call, for the sake of the few that read the same object at once.

A count of items that its own object keeps trading with the target must show each finished trade, so it [takes the gate](bugs/11009-a-count-times-out-beside-own-sales.md).
