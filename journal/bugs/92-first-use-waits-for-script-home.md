# Bug 92: a script's first use waited for the node that keeps it

**Fixed.** [With no clock](#with-no-clock) and [the last section](#room-for-all-code) describe today's rule.

**How it showed.** An object on a healthy node spawned one with a script that its shard had never used. The node that keeps that script was paused, and the
spawn's first call waited for its failover: about 300 ms, against 40. Later uses in that shard did not wait, since the shard logs the code.

**Cause.** Only the script's home had the code in memory, and only it could say which version was current, or that a creator had no script of that name.

**Fix.** An owner streams the current version of each of its scripts to its three followers, who keep them in memory (`owner/copies.rs`). A deploy is answered once two of them
have heard of it. A lookup whose home has not answered in 25 ms asks the followers, and takes the newest of their three answers. One of those knows of each answered deploy,
so a first use gets the code that it got before. No single paused follower delays a deploy or a lookup.

Spawns in a row would add up those 25 ms, so for 2 s after a node has been late, a shard's lookups of the scripts that it keeps ask at once.

At first all its lookups did. The bug's first case, 40 spawns that run one at a time, then took about 100 ms longer with the pause, which is that case's limit. The failover's work was the guess, and was wrong.
In the simulator, with nine nodes, the needless questions about healthy homes added 1.5 ms to each spawn: 257 ms against 161 with no pause, and now 185.
On real processes with three busy cores, the paused node costs about as much when no script is looked up at all, 85 to 108 ms in two runs. It is also a follower of the
spawner's shard, whose commits then wait for both of the others.

A follower gives nothing from an earlier reign than it or the asker knows of, after a gap in its stream, or 7 s after the owner's last message.

**Independent review.** It found three ways in which a first use got the code from before an answered deploy, or `not_found` after a first one. 62b93f0 had none of them.

| Way | Fix |
|---|---|
| The deploy was resent, and answered from its logged outcome before the followers had it | That answer waits for the followers too |
| It was repeated under its key, with the same result | The same |
| A lookup took two answers. An asker with an old map could take both from a member that had left and one that lagged | A lookup needs all three followers |

For the last, the owner first went on streaming to a member that had left, until it had heard. That was more code, and a new owner would not know of such a member.

Three answers could still miss a deploy, if the asker and two members that had left had missed both changes, and the third lagged. A second review showed that in
`nor_do_two_such_members_and_one_that_lags`. The copies now go by the log, and not by the map. An owner streams to the log's voters, and each message names the entry that last changed
the membership. A follower answers only while its own log is at that entry, and a lookup needs three answers that name the same one. No voter is replaced before three of the four
have seen a later entry, so those answers come from today's voters. A follower whose log holds a shard that its map lacks says nothing, since the script may be in a split's new half. `a_follower_whose_log_has_a_split_that_its_map_lacks_gives_no_code` fails without that rule.

Holding each deploy for 8 s after a change of members would have needed no change to the wire. But a new owner does not know when the last one was.

The first review also made 1,800 deploys, rollbacks and deletes under pauses, crashes, emptied disks and splits, with late copies and with homes that answered no fetch.
Of the first uses that followed, 1,714 were served, each with the right code.

A second review read those fixes, and the haste for each late node, and found no way to older code. Deploys, rollbacks, deletes and their repeats all take the one path that waits, and haste changes only when the followers are asked.

| Other ways | Why not |
|---|---|
| A follower loads the shard | That is most of a failover |
| Any shard that has the code serves it | A script that no one has used is in none, and such a copy may be old |
| Every node subscribes to every script | Each node would hold every creator's code |
| A deploy also saves the script in a second shard | Both may have one owner. The deploy would wait for that shard's failover, scripts that releases saved would have no second copy, and backups would have to leave them out |

**Tests.** `script_homes.rs` and `script_copies.rs` in `crates/sim/tests/stories`.

**Cost.** A deploy takes one more round trip. An idle shard sends each follower a message every 2 s. Each new reign searches its objects for scripts, 4,096 at a time, and sends their code three times.
The followers keep a twelfth of a shard's budget of code for each shard, which is one budget for a node. A script that does not fit still waits for its home, as do all
while a follower is down as well, or a home has had no owner for over 5 s, and for a round trip after each change of its members. The wire has four new messages.

A third review read the rule of three answers against a change of members whose commit the followers have not yet heard. A deploy then needs one of the two followers that stay, and its copy names the new
membership, so it is silent or has the deploy. No fault was found.

A fourth ran the story of first uses under faults on 160 new seeds. In those where nodes had joined, it also asked for a member of the script's shard to be drained just before three of the changes.
Of 1,920 first uses, 1,793 were served, each with the right code.

## With no clock

The rule above left a wait of 25 ms, and the whole failover if a follower was down too or the home had lacked an owner for 5 s. All three came from its timers, which are deleted.

| Was | Is | Why that is safe |
|---|---|---|
| The followers are asked after 25 ms, or at once if the home was late before | They are always asked beside the home | It changes only when they are asked |
| A lookup needs every follower | It needs two of three, or three of four | A follower is now silent as soon as its log *holds* a later term or change of members, and not only once that is committed. A quorum has logged either before it takes effect. |
| Copies lapse after 7 s, and a deploy is answered after 8 whatever they say | A deploy waits for two followers, as its commit does | No answer rested on the lapse, except that late one |

A review found one hole. A follower covered a deploy, restarted, and then took a late copy of its old stream. With one that had missed the deploy, it made two of three, and a first use got the old code.
A stream must now repeat a number that the follower has drawn since it last forgot, which costs a takeover's copies one round trip.

A lookup costs seven small messages more, and a shard's first use of a script gets its code from each follower too.

**What is left** is a matter of memory. A node follows twelve shards, and keeps one budget of their code: 260 MiB on a node of 8 GiB, or 20 MiB for each shard. To keep all code it would need twelve budgets,
two fifths of its memory. To refuse the deploys that do not fit would break worlds that run today. A follower could read the script from its snapshot, but that is most of a failover.
The design's promise 5 names a script's home, so this stays listed.

## Verdict

**Still a bug.** A model that had no part in the fix judged it by the written promises, and ran nothing.
Promise 5 covers the home of a script's source, and the manual's table of waits has no row for it. The deploy is accepted with no warning, and a handler that needs none of the failed server's objects then waits for its failover.
It would be a limit if the deploy that does not fit were refused.

## Room for all code

Followers now keep every script. The bound has moved to the deploy, and is three times as high: creators' code may take a quarter of a shard's budget, and each creator three times what stays free of that.
On nodes of 8 GiB, one creator may so have 49 MiB of code in each shard, and its scripts are spread over all shards by their names. A script counts as its largest kept version, so no rollback is refused.

The operator's deploys, restores and what a release stored always pass, and are copied too. A node whose twelve followed shards are all full of creators' code spends a tenth of its memory on copies, where it spent a thirtieth.
The budget was not lowered for that, and such a node was not tried.
