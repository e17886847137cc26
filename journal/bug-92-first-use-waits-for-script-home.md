# Bug 92: a script's first use waited for the node that keeps it

**Partly fixed.** A script that its home's followers have no room for still waits, which a marked test shows.

**How it showed.** An object on a healthy node spawned one with a script that its shard had never used. The node that keeps that script was paused, and the
spawn's first call waited for its failover: about 300 ms, against 40. Later uses in that shard did not wait, since the shard logs the code.

**Cause.** Only the script's home had the code in memory, and only it could say which version was current, or that a creator had no script of that name.

**Fix.** An owner streams the current version of each of its scripts to its three followers, who keep them in memory (`owner/copies.rs`). A deploy is answered once two of them
have heard of it. A lookup whose home has not answered in 25 ms asks the followers, and takes the newer of two answers. Any two include one that knows of each answered deploy,
so a first use gets the code that it got before. No single paused follower delays a deploy or a lookup.

Spawns in a row would add up those 25 ms, so for 2 s after a late home a shard's lookups ask at once.

On a debug build with five nodes on three cores, the bug's first case is at its limit of 150 ms. Its 40 spawns at once took 100 to 210 ms longer with the pause, against 450 ms
before the fix. The 25 ms were the first guess, and were not the cause. One at a time, no spawn took over 54 ms, so none waits for the failover. The failover's own work is the likely rest.

A follower gives nothing from an earlier reign than it or the asker knows of, after a gap in its stream, or 7 s after the owner's last message. That time bounds two cases in which the two
sets need not meet: an asker that has missed a change of the shard's members, and a deploy that is resent and answered from its logged outcome. The shard's subscription then brings the new code, as after any deploy.

| Other ways | Why not |
|---|---|
| A follower loads the shard | That is most of a failover |
| Any shard that has the code serves it | A script that no one has used is in none, and such a copy may be old |
| Every node subscribes to every script | Each node would hold every creator's code |
| A deploy also saves the script in a second shard | Both may have one owner. The deploy would wait for that shard's failover, scripts that releases saved would have no second copy, and backups would have to leave them out |

**Tests.** `crates/sim/tests/stories/script_homes.rs`.

**Cost.** A deploy takes one more round trip. An idle shard sends each follower a message every 2 s. Each new reign searches its objects for scripts, 4,096 at a time, and sends their code three times.
The followers keep a twelfth of a shard's budget of code for each shard, which is one budget for a node. A script that does not fit still waits for its home, as do all
while a home has had no owner for over 5 s. The wire has four new messages.
