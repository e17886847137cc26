# Sites: telling a move from a restart

Among four voters, a shard must serve when one member restarts beside a dead one. It must not serve when that member is a twin whose first process runs on beside the absent member ([bug 2008](bugs/2008-two-running-processes.md)). The log could not tell the two apart.

## The rule

A *site* is a hash of the machine, and of the device and inode of the locked folder. One process at a time runs at a site, so a boot at its seat's last site has no twin.

[The roll](lapses.md) holds each boot's site. A boot at another site has *moved*. It saves nothing, and its vote makes no quorum beside only two proofs. It *settles* once three other voters have noted its enrolment, or all that are not lost.
Any second witness of the first process then knows that this was replaced. After a stop of all members no one has a proof, so all must vote as before.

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

## Two moves at once

Two of a shard's four nodes may move at once, while both first processes run on and hear each other. Each twin then counts among the three that know of the other. The roll was only in memory, so a third member that restarted beside the first two had forgotten the moves.
If it lacked the latest changes, those three elected an owner without them. A story showed that loss at the first try, with no old disk on the third member.

**No member now calls or answers a roll before its disk has the sites on it.** Both of the other members have answered before the twins settle. So whichever of them joins the first processes brings a roll that replaces both, and they go on as new boots.
The roll is written only when a site or its settling changes. A restart and a failover therefore wait for no more syncs than before. A move waits for up to four, and a new group for two.

| Option | Verdict |
|---|---|
| A twin does not count for another's move | Two machines that reboot together, and cannot read their UUIDs, would stop the shard for good |
| The disk keeps only the boots that have moved | Both other members may restart as the twins start. No one then knows the first sites, and the twins pass for restarts. The story has that case. |
| Each link keeps its replaced boots on disk | The same case defeats it, since no one has met both boots |
| The whole roll, whenever a site on it changes | Chosen |

A saved roll outlasts a restart, so a member can know of a twin that the present owner never heard of. That came to light only in the next election, where it stalled three seeds. Such a member now answers the roll call with its own roll, and the first process begins anew while all are up.

The planted mistake was to save no roll. The story and `run_two_twins_beyond_a_cut` in `aimed.rs` both find it.

The first roll's syncs shifted the founding by a few milliseconds, and two stories of failovers then failed for older reasons. A follower kept a probe's window of twelve appends until its next answer. And a candidate that lost to longer logs left the others waiting out a whole promise. Both are mended.

## What no rule can cover

**Three first processes of four are a quorum,** and need no one else. To their twins and the fourth member, three machines have rebooted, and that must serve. Each first folder is an old disk, so this is the promises' case of three bad disks.

**Two first processes can answer a lookup of a script,** which takes two members of four. To them, the other two have died. An asker that reaches both of them, and neither of the others, gets the code that they last had. No change is lost. That is [bug 11608](bugs/11608-two-twins-run-old-code.md).

One case is covered only by timing, and was only reasoned. The first two have split a child off, and the third member has no copy of it, so no roll of it either. A child with no owner sends it a first copy after 2 s. By then the parent's roll has told the first two, unless the third has left the parent.
