# Sites: telling a move from a restart

Among four voters, a shard must serve when one member restarts beside a dead one. It must not serve when that member is a twin whose first process runs on beside the absent member ([bug 2008](bugs/2008-two-running-processes.md)). The log could not tell the two apart.

## The rule

A *site* is a hash of the machine, and of the device and inode of the locked folder. One process at a time runs at a site, so a boot at its seat's last site has no twin.

[The roll](lapses.md) holds each boot's site. A boot at another site has *moved*. It saves nothing, and its vote makes no quorum beside only two proofs. It *settles* once three other voters have noted its enrolment, or all that are not lost.
Any second witness of the first process then knows that this was replaced. After a stop of all members there is no roll, so no one has moved, and all must vote as before.

An enrolment stays the same when it settles or gains a site. Otherwise its holder would take the change for word of a twin.

Format 8 has no sites. At the finish each owner calls the roll again. A boot that replaces one with no site counts as moved.

## What names a machine

| Option | Verdict |
|---|---|
| The hardware UUID | Used if it can be read, and is none of the makers' known placeholders. It outlasts a reboot. |
| The kernel's boot id | Used otherwise. A reboot then counts as a move, which only costs a wait. |
| `/etc/machine-id` | Clones share it |
| The inode alone | A cloned volume has the same |
| The folder's path | Two containers can have one path for two folders |
| 16 bits of the boot id, which needs no new message | The first trial. One twin in 65,536 would pass for a restart. |

## Runs

The trial ran `aimed.rs` 3,000 times for each row, with an old disk beside the process that runs on.

| Sites | Lapses and the guard on pauses | Runs that failed |
|---|---|---|
| No | Yes | 67 |
| Yes | Yes | 0 |
| No | No | 774 |
| Yes | No | 0 |

Seeds 7300000 to 7300999 of each of the ten seeded tests in `aimed.rs` and `random.rs` lost nothing, among them the two in which twins and reboots change sites. Two runs with no moves [stalled](bugs/6003-an-old-seat-has-the-longest-log.md), as they do without sites.

The stories in `twins.rs` give a twin the site of its first process, so they still test the roll and the lapses alone. Those are all that guard a world in format 8, or clones that share a UUID.

## What it does not cover

Two of a shard's four nodes may move at once, while both first processes run on and hear each other. Each twin then counts among the three that know of the other. If a third member restarts beside the first two, and lacks the latest changes, those three elect an owner without them.
This was reasoned, and not run. To refuse it would stop a shard for good whenever two machines reboot together, and the third member would need the roll on its disk to tell. So the promises assume that twins come one at a time.
