# What each release changed, in full

The [changelog](../CHANGELOG.md) has the steps and the main changes. This page has every fix and each small change of behaviour.

## 0.3.0

### Fixed

- A refused `drain` of several nodes changes nothing, with or without `--lost`. `--lost` can no longer take a shard's third copy, is answered once it is saved, and now needs over half of the nodes. It ends with `timeout` if another absent node holds the drain up, and `status` advises it only where it will be taken.
- After the finish, a failed server no longer delays a client's events behind a call to a leaf there, nor an object's events behind a [loop of retries](../docs/concurrency.md#who-waits).
- Two old disks, or one and a process that woke after its twin, could revive a revoked token. Now a bare majority of restarted nodes, such as three of four after a power cut, takes no token. **To do:** add `--credentials FOLDER` to `status` and `drain --lost` in your runbook.
- A process that wakes after its node ran elsewhere no longer gives a first use old code. An owner that is set back with its memory no longer spoils its copy.
- Under steady writes, a drain or a new disk no longer waits for ever for a node that is far away or has a slow disk. Nor does a drain wait for its own node to refill.
- A shard no longer waits for ever if all its members restart while one's damaged copy is being replaced.
- A node is not ready while its read of a snapshot hangs, or it cannot save its revocations. A view's age now includes a short hidden pause that its client's clock shows.
- A node that has heard no other for a second [can count as restarted](../README.md#known-issues), so a shard that lacks other members too may wait for them.
- Two restores could write into one cluster, and one that could not save your new token exited with 0. Revoking another cluster's root token ended this one's.
- Events that waited for a shard that stayed down could get their object's other events refused as `overloaded`, or delay them by 200 ms.
- A timer could fire early on a busy core or just after a frozen machine woke, and a repeating one could lose its beat at a takeover after a freeze.
- A restore keeps tied timers and replies in order, and gives their old keys to the kept emits of the handlers, timers, sends and calls that it has restored, if those take the same steps again.
- A rollback of several scripts checks them all first, `top` no longer blames an idle object, and the console says when an object's view may be old.
- `up --port 0` failed on a folder whose ports another cluster had taken. It now picks others.
- A drain could strand a shard. It now ends only while every shard has an owner.
- `status` names shards that stop in mid-move, and nodes that are draining. A node whose snapshots hang gives up its shards. A lone founder rejoins on an empty folder, and a joiner refuses its neighbour's.
- Timers make up a stop although one wall clock is some seconds fast, or the owner ran alone before it.
- A stream keeps an object's addressed and public emits in order, shows no change without the purchase before it, and tells a remade object from the old one across reconnections. A slow reader no longer restarts it.
- A late frame is refused after a quiet second too, and sensors see a game server that counts anew. Python and TypeScript list, retry and clear any number of failures.
- The events in a frame keep their order, and wait for each other, as with the Rust client. Commands try until their `--timeout-ms` and no longer, and so do Python's and TypeScript's watches.
- A request that a load balancer repeats has one outcome, and a change that applied is not called refused, nor denied [if the client has resent it itself](../README.md#known-issues). A half-done load says `timeout`, and a late copy of a refused one makes nothing.
- A new watch drops no emit silently, and one that resumes repeats none. A frame's events keep their order through failovers and resends.
- Clients' calls keep to their timeout and use all of it. TypeScript refuses unknown options, and values that JSON would lose: give a class with getters or inherited fields a `toJSON`. `deploy` no longer skips a refused script that another requires.
- Writes during a start, emits whose names begin with `_`, listed timers, and timers at a `set-script` just after a deploy could be lost.
- Retried sends and timers could land after later ones, and `failed --retry` could repeat a watch's run.
- A trade with an object that its turn has spawned no longer ends that turn, so a failure undoes both.
- A script's first use no longer fails while two members of its home are down. A failed send with a reply is listed if its sender goes before it has heard of that.
- A spawn that had no script starts as soon as one is deployed.
- Removing an object gives its failed sends back to their senders. `set-script` also ends timers that have fired and still wait.
- An upgrade keeps the order of the sends and timers that it starts again. A start that has lost a race for an `if_version` goes on with a new view.
- A shard that stays down no longer delays a client's other events, or those that an upgrade has held. A call that would keep them back raises `timeout` early.
- A change of owner, a rival's slow call or a suspension could time out a paid handler, and three kinds of start never ended.
- Readers, buyers, upgrades and emits that need a failed shard no longer hold up healthy work.
- Acknowledged changes could be lost when the network was cut during a move, when replaced members met an old disk, when a stalled node woke after it had been started again elsewhere, or when a shard repeated a split after `drain --lost`.
  After a power cut, a shard now also waits for the nodes that it may have moved to.
- A name for a table shows its handler's changes as in plain Luau, also after a wait or after `self.state` is replaced. A cleared list loses its nulls.
- Code that a deploy has replaced no longer serves while an upgrade waits. An upgrade does not begin an unchanged sleep again, and a higher `state_version` can mend one that has failed.
- `set-script` runs `_init` if the last one has never succeeded, and also where an offer stands.
- A rival's change no longer makes a handler skip its sleep or wait without end, and fewer updates can be lost across one.
- Calls no longer get `conflict` from a callee that writes through a table or an iterator, and a handler that has read a store's `count` and `top` survives a failover.
- A handler that [crashes a node](../docs/recovery.md#a-script-that-crashes-a-node) no longer ends the other handlers of its script, and is recorded even if it has used up the memory.
- The check of sleeps cannot exhaust a node. Deploys work under a small `ulimit -d`. `lanternfall test --seed` also seeds the test's own `math.random`.
- Full sensors or an overfull inventory no longer stop backups, and a backup's read-back checks its suspended handlers.
- A restored world gives out no version, stay or number of a failure again, and a kept emit that the backup holds has the same `key` in both worlds. `feed --cursor` never goes back.
- A suspended handler keeps its stay, deadline, tries and script through failovers, splits and restores. An event that waits for an upgrade keeps its `event.client`.
- A handler that 7cc21189 left suspended no longer fails for a rival's change to another entry during its call, or for a reworded error.
- `restore --keep-tokens` takes tokens of any size, and no longer locks out an operator whose token a revoked one had made. `restore` refuses a backup that is newer than its cluster. A backup's lists of tokens and suspensions are those of its moment. `list` refuses an id that is no region.
- `up`, `cluster-file`, `token recover --key` and `--client-file` no longer overwrite the live operator token, and `demo` leaves a real world alone.
- A command finishes when it cannot write its messages. `load` refuses a repeated field, and `logs --follow` outlasts a clock that is put back.
- The console takes tokens with regions, shows a frozen map's true age, and keeps edits when the browser's storage is full.
- A call that a backup has caught on its way no longer raises `conflict` where it would have been made again, nor ends a watch's retries.
- A restore no longer delivers a send that had been refused, and a failover just after a split no longer spoils a backup.
- Replies, ended listens and taken goods can no longer outgrow their limits. One creator's waiting calls, gifts, arguments, watches or connections no longer use up another's share.
- A shard's memory budget follows joins and drains. A node whose switch restarts no longer misses a revocation.
- An offer binds no later avatar of the same name. A handler that has had an effect waits for a full queue, and its refused calls are made again in order. A burn finds what an answered trade has brought.
- A full inventory can sell, rivals' gifts are not denied, and a resend gives a transfer more time.

## 0.2.0

### Changed

- Creators' idempotency keys share a budget of their own in each shard, of which one holder may take three quarters.
- A script's first use seldom waits for a failed home, since that shard's followers keep its code.
- A stopping node gives its shards to the members that own fewest. A throttled shard returns to its usual rate as soon as it has caught up.
- Views, the clock, timers and sends are part of the handlers' order. `world.sleep`, `lock`, `write` and `call` take `hold`, and `check` has no warnings any more.
- Every error of a handler that has had an effect says `had_effect`, and the handler goes on its object's list of failures. A refused write or call is no such effect, so it no longer turns `overloaded` into `partial`.
- Under overload a script's write or call waits for room, and its creator's new handlers are refused in its place.
- While the cluster runs late, creators with much traffic are [slowed](../docs/limits.md#queues), so that others are not.
- Some errors have a [`cause`](../docs/http-api.md#errors).
- A busy machine's [beat](../docs/architecture.md#the-beat) waits briefly for a late node, shortens towards 1 ms when waits near their limit, and lengthens up to 32 ms when its cores are full.
- A handler that only reads cold objects answers in two round trips, where it took three.
- A deleted script's repeating timers and watches wait for a script.
- `backup` waits for a cluster that is restarting, and goes on through restarts, failovers and splits. It and `restore` use all cores.
- `drain` takes several nodes, and with `--lost` replaces two lost members of one shard. After a power cut, tokens work without the directory.
- A Python client may be used across a `fork`, and a Rust client answers `invalid` there. Both could give one process another's answers.
- `bit32.extract` and `bit32.replace` raise for fields near 2^31, where their results were undefined.

## 7cc21189

The wire and disk formats have changed. See [Upgrading from 62b93f0](#upgrading-from-62b93f0). What is still broken is in the
README's [known issues](../README.md#known-issues).

### Security

All of these were possible in 62b93f0.

| Who could do what | If that worries you |
|---|---|
| A creator's script could read and change other creators' state on its node, private fields included | Change the secrets that scripts keep in private fields |
| A game token could offer any object's items, by naming it as `avatar`, or have a script show its private fields | Look through `lanternfall transfers` of objects that hold much |
| A revoked token worked at a node that had just started, been paused or been cut off, and through a bulk load that was open. A restore could revive a revoked root token | Check `token list`, and look for objects and items made since |
| A game token could erase a private field by replacing the value around it | Check avatars' nested private fields |
| The runtime's error messages showed private values and keys to game servers and other creators | Change any secret that such an error may have named |
| A creator who made an object under a deleted one's id could read the old one's transfers | |
| Callers with no token could depose an owner by health checks, or use up the files that the log needs. One huge request stalled others' HTTP | |
| A creator could abort or hang nodes, stop a shard with one large log entry, make any avatar unreadable, or stop another creator's calls | |

### Fixed in saved data

- A restore into fewer shards no longer ends suspended handlers half-way at their creator's quotas.
- A restore takes whatever a world can hold. Odd values, scripts near their limits and full quotas no longer make it refuse a backup, even one that
  62b93f0 wrote. A record that it still cannot take is named and copied to `set-aside-*.jsonl`, the rest is restored, and the command exits with 1.
- `restore` reads its file once, takes a pipe or `-`, and goes on while shards split. Expired keys stay expired, versions never go back, and no call
  times out while a large world starts. `status` shows a restore that has not finished.
- A backup is one moment of the world. `backup` reads its file back before it replaces an earlier one, follows a link, and refuses a half-restored cluster.
  Neither one creator nor interrupted backups can keep it from being taken.
- A restore no longer closes the objects of a script from 0.1.0 that has its own field `state_version`.
- A restore keeps the order in which a script's versions last ran, so `fallback` is no version that was rolled back from.
- A restore keeps the order of handlers that wait for a lock or sleep.
- A timer that is cancelled or set again while its handler waits is not tried again. Later sends wait for a retry that takes a lock.
- A shard is founded once. A world has an id, and a folder from another world, as from before a restore, is refused by name.
- `/readyz` fails while a node's disk takes no writes, its map is old, a copy is 2 s behind, or a shard has two copies on one machine for want of this node.
  It and `status` say why, and `status` names such shards.
- A node is replaced if its disk takes no writes for 30 s, or if it dies while its new disk is being filled.
- A shard recovers from two empty disks. It loses nothing to two old ones if its fourth member is there within 30 s.
  If the others can see that a disk is old, they wait for the fourth however long it takes.
- Shards that have no quorum no longer keep others from being rebuilt. Rebuilds, large answers, `load`, `backup` and `restore` work over slow lines.
- A refused send stays on its sender's list when the sender is destroyed or deleted, and counts towards its creator's bound until it is retried or cleared. `destroyed`, in any list of the shard, names those senders.
- A send that is still waiting when its object is destroyed or deleted goes on its sender's list. It used to be lost.
- Lists of failures drop no send to make room. `GET …/failed` shows the latest 1,000, and counts the rest in `earlier`.

### Fixed in scripts

- An object's handlers no longer oversell, pay twice or get `conflict` after paying when their record is made by a call back, an offer, a computed id or
  a late key. A rival's `world.destroy` waits for them. An item that a callee gives its caller joins that caller's claim.
- The guard against lost updates also counts a view of `self`, a key that a list lacked, a store's count or top, another branch's read, and `table.remove` at an
  old index. A second look that is only printed no longer lifts it, nor does a view or a `table.clone` while the first look is kept, or unless the code takes that value from it. `check` warns of writes that it cannot judge.
- A later try of `_init` or `_upgrade` repeats no write or call that may have had effects. A start recovers once its callee does, also if its call has a key, and a plain write no longer closes its object.
- A handler that its own creator's `_init` or `_upgrade` has called, and that meets an outage after an effect, waits for it to heal. A start that catches an outage's error, sleeps and then fails is tried again, and that turn is not saved.
- An object answers on its old code while `_upgrade` waits for older handlers. Sends, timers and watches that would keep it away wait for it, five minutes at most.
- A replay no longer fails after a module's constant was put in a nested table, after `__mode` was added to a metatable, or because of `#` of a table with gaps, unless a release had already taken several such lengths.
  Handlers that 0.1.0 or 76422ca suspended after a caught error finish too.
- An object that a client makes after a deploy is no longer upgraded from the version before. Its creation now takes a round trip or two to the node that keeps the script.
- A long turn no longer sees a transfer land between two counts of its own object. It runs again, and after ten such runs the count raises `timeout`.
- A lock that a handler gets during a long turn of another of its branches no longer has two holders.
- A call to a handler that only the new code has waits for the upgrade. An event behind a start that failed with `partial` gets `refused`, since it did nothing.
- An offer no longer pays for two trades if goods that one of them lacked arrive while another branch trades.
- `if_version` no longer matches a version that an answered purchase has ended, and a list of transfers has that purchase. A client's request waits for the trade's verdict. A script's write raises `conflict`.
- A callee's `math.random` no longer makes losing rolls free under an offer with `want`.
- Neither a rival's change nor a crowded machine makes a handler fail with `limit`.
- Deleting a script no longer lets an object skip its `_init`, and then run `_upgrade` on new state. Mend such an object with `set-script --init`.
- A `set-script` no longer gets another one's `not_found`, and its client's later requests no longer pass it. One that 76422ca served under a key gets its outcome again.
- `_watch_lost` no longer runs after the handler that it waited for has ended its watch.
- A watch repeats no run that had an effect after a failover, and no longer falls silent behind a slow call.
- A script or `peek` no longer reads an object that its own call has destroyed. A handler can trade with, count and `read_all` one that it has just spawned.
- `world.count` returns while its object keeps trading that item, also after an effect. Trades that wait for scarce items are no longer starved by newer ones.
- A paused turn no longer records an older view of another object over a rival's newer one. A handler that reads an object other than its avatar, waits and then sets a field now keeps rivals for that field waiting, unless they have seen the same. A turn that runs again no longer sees a transfer on one side, and then misses it in a fresh read of the other.
- A paused turn that has checked `world.now()` runs again if a rival has acted meanwhile, so a bid no longer passes the timer that closes its auction. [Limits](../docs/concurrency.md#what-is-not-protected) remain.
- Two handlers that each set a flag, end that turn and read the other object fresh no longer both miss it, and a spawned object's reads hold the turn that made it. Such a read waits for the log, which takes a round trip.
- A pause that the clock hides no longer gives an old answer, a replica past its bound or a wrongly refused trade. [Very short ones](../docs/promises.md#two-bad-disks) can still add to an age.
- A creator's sends that wait for another creator's slow objects no longer hold up its writes and calls. Nor does a slow call from before a split.
- `world.read_all` no longer raises `stale` while a fetch is still on its way.
- The compiler no longer folds a field that a metamethod has changed. Deploy such a script again to mend it; it gets a new hash then, or in a restore. A table whose key is `$serde_json::private::RawValue` stays a table.

### Fixed in clusters

- A node that crashes or sticks in a script starts itself again, and all nodes then refuse that version. Its waiting handlers end with `script_error`, also after an effect. See [Operations](../docs/recovery.md#a-script-that-crashes-a-node).
- Each shard has a [memory budget](../docs/capacity.md#a-shards-memory). Past it, growth gets `limit`, first for the creator who holds most.
  [Data in transit](../docs/capacity.md#when-a-shard-is-full) has bounds too.
- A large shard is taken over once. Listings, a script's deletion and a bulk load that arrives before its script no longer hold a node's core.
- Deletes, deploys, rollbacks and `set-script` pass a full queue. A deleted object's sleeping handlers end at once.
- A flood of trades with one object gets `overloaded` at once, and no longer times out or holds up other buyers.
- One avatar's events recover after a slow one or a failover. One slow request, or one object whose `_init` waits, no longer holds up its client's or creator's others.
- Handlers, sends, peeks, trades, starts and large HTTP requests that wait for a failed shard no longer use up the room of others. A count waits only for its own item, and a backup spreads a pause only briefly.
- A script's first use in a shard no longer waits for a failed node that keeps the script. A deploy takes one more round trip.
- A sudden burst on a slow machine no longer makes an owner step down. The late messages of one that has stepped down no longer put off the next election.
- A full quota of keyed outcomes refuses only results of over 1 KiB, until results that came after effects have doubled it.
- A starting node no longer holds its whole log in memory, and one that returns under load gets its copies sooner.
- A throttle lifts after the network has become slower, and small machines serve thousands of quiet clients.
- A client leaves machines that are cut off, and keeps a link to one that is not being drained. With uneven rows, a paused machine no longer stalls those who pass through it.

### Fixed for callers

- A Rust follower of more than 64 MiB of objects catches up, and an id that `Following` was refused can be added again. A `peek` no longer shows an object after another read has said `not_found`.
- A follower that starts again at once, or peeks while it starts, no longer skips emits unwarned. `missed` stands where the emits were lost, and comes during an outage also on a stream that has shown nothing yet.
  A watch that changes nodes shows a deletion. `logs --follow` says that it may have missed lines when it changes nodes.
- The console keeps an unsettled change's key when you follow its link to another node, and when a resend meets a revoked token.
- A command that cannot print still does all its work. `token`, `scripts --delete` and the Python client say `timeout` once a try may have arrived.
- A Python call or a command that repeats a `timeout` under the key that it named says `timeout` again while the outcome cannot be learned. It used to say `refused` of a change that had applied.
- The Python client tells a handler's own `timeout` as final, asks every node before it believes a quick refusal, and ends a watch whose object a restore has taken back.
- A new HTTP watch says `missed` while its first view waits for an undecided trade.
- `deploy`, `failed`, `drain`, `token`, `scripts --delete` and Python's `make_token` take a key, and a `timeout` names it. `load` says how many lines are in doubt.
- A key means the same over HTTP, in both clients and on the command line, so a brief key no longer applies twice.
- A node that is cut off ends its streams, and answers `refused` where it called healthy machines down. Commands move on to another machine. A follow repeats `missed` while no owner answers, and a stream of logs sends it when it has fallen behind. That stream also names nodes that stop answering.
- A `peek` holds whatever the client's own events changed, and leaves a paused node after 20 ms or two round trips. A new follower misses no emit without being told, and a creator's 1,001st follow gets `limit`.
- A `peek` that is asked again after a reset is not refused for the room that its first copy takes.
- `load` waits for an overloaded cluster, and a keyed bulk load tries its refused lines afresh. The Python client no longer times out on its own old connections.
- Over HTTP, a script with modules can be fetched and deployed again, and a keyed deploy's resend gets its first answer.
- The console no longer buys twice, shows an old answer as a new one, rolls back to rejected code, or deletes or hides code that it has not shown. For that,
  a script's description has `fallback` and `state_versions`, and its deletion takes `replaces`.
- What a client sends while it has only one link takes the second as soon as that opens. It used to wait 100 ms if the first link's machine failed.

### Upgrading from 62b93f0

For operators:

- The wire protocol has changed. Stop all nodes, replace the program, start them again, and rebuild game servers that use the Rust client.
- Data folders and backups open as they are, but 62b93f0 cannot read a folder afterwards, nor a new backup. To be able to go back, take a backup with 62b93f0 first.
- Compare `lanternfall_shard_bytes` with the `shard_bytes` that each node logs as it starts, and give nodes more memory if creators must grow further.
  A world that is past its budget opens whole, and the budget refuses nothing to its suspended handlers. `lanternfall_offers_held_total` is gone.
- A new world begins only once every node in the hosts file is up with an empty folder. A drained founder writes `drained-N` beside its credentials, and refuses an empty
  folder while that is there. Remove it only to found a new world under those credentials.
- After a power cut, a shard whose fourth member does not return waits 30 s for it. If one of the other disks is seen to be old, it waits until the fourth is started, if need be on an empty folder.
  While the directory's shard waits, restarted nodes take no token, for 40 s at most. So start every node at this upgrade, or drain dead ones before it.
- To found a new world on the same machines, as before a restore, empty every folder first. A folder from the old world is refused until it is emptied.
- A Rust client that outlives its world, as through a restore, gets `denied`. Have the program connect a new one. Before, it could wait for ever with no error.
- A joiner whose log is damaged needs a seed again. Keep running machines in its `--join`.
- A node that has just started, or is cut off, holds a request for half its `timeout_ms` and then answers 503, also for reads from its replicas. Wait for `/readyz`, or try another node.
- `/readyz` fails for more causes, and a machine that was away for over 30 s is ready only once its copies are back. Allow for that in health checks and rolling restarts.
- A node that a script crashes starts itself again, and that version of the script stays refused. Deploy a changed one, or [lift the refusal](../docs/recovery.md#a-script-that-crashes-a-node).
- A backup briefly holds up every change, and not only trades and scripts' messages. `backup` refuses a pipe as its file. If a record could not be restored, it saves `FILE.flawed` and exits with 1.
- A `restore` that exits with 1 may have restored all but some records. Look for `set-aside-*.jsonl` before you start again.
- Restoring an earlier release's backup that lists no token ends every token, unless you use the root token. Update the copies of yours [afterwards](../docs/backups.md#tokens-after-a-restore).
- For 16,000 HTTP callers and 16,000 clients, allow 57,000 open files.
- Once a creator's failures in a shard take 32 MiB, its `world.send` there, and `world.after` with `args`, raise `overloaded`. Retry or clear long lists with `lanternfall failed`.
  Sends that wait for an `_init` go on that list too, past 16 MiB. [Limits](../docs/limits.md) has the operators' own bounds.
- Treat exit code 4 as done: only the output could not be written. `token` and `load` now exit with 3 when a change is in doubt. An empty `--key` is refused.
- `failed` shows an object's latest 1,000 failures. Over HTTP and in both clients, one retry or clearing takes 10,000 at most, so repeat it for a longer list.

For creators:

- After a restore of a backup that 62b93f0 wrote, only operators see the transfers from before it.
- Run `lanternfall check`. A deploy over HTTP or the binary protocol now refuses what it refuses, and it names each call that takes its object's gate.
- More handlers wait. One that waits with work left runs one at a time with its object's other waiting handlers, unless its code is plain: no loop, closure, `pcall`, edit of a table, second
  key or later wait. So does one that calls inside `world.all`, makes an offer, or calls a handler that itself calls, writes or trades. Objects that call each other and both have work left wait until one call fails. `world.destroy` waits for its object's waiting handlers. "Check, trade, record" is unchanged. See [Rivals](../docs/concurrency.md#who-waits).
- "Count, call, return" first asks its callee whether it can call back. That costs a round trip, and its changes show only after it. Its client's later requests to the object wait for that, and so for a failed callee's failover. A handler that counts and then only calls others asks too, and may wait for an earlier caller of its callee, so that they form no [circle](../docs/concurrency.md#deadlocks).
- A node's first fetch from a shard takes one more round trip between nodes. So does a change that follows a read of a replica, except in the first turn of an event from another machine.
- A trade with, a count of or a `read_all` of an object that the turn has spawned now ends the turn, so a later error does not undo the spawn.
- A write or call may pass an earlier send to the same object, if that send is held up. Where it must follow, use `world.call` in place of the send.
- In a turn that also trades, a fresh read that is still waiting when the turn runs again keeps its deadline. Give it a `timeout_ms` that covers those runs.
- A trade raises `overloaded` sooner if very many wait for one object. Nothing has moved, so try again. Small trades of scarce items wait behind an older large one.
- A read of an object that the turn has spawned now ends the turn, and shows its true version in place of 0. A later error no longer undoes that spawn, so check first and spawn afterwards.
- Deleting an object ends its handlers' sleeps at once, with `not_found`. It first waits up to a second for handlers that are half done, and gets `conflict` if one still is. Try it again, under a new key if it had one: after a minute it ends such handlers. To let them finish, give the object another script first.
- A handler that calls `world.destroy`, then waits, and has work left after that, raises `invalid` if it has had no effect. If it has had one, it goes on for as long as it needs neither its object, a sleep nor a lock. Both used to stop after that wait. A send or a spawn counts as work, and so does a loop around the one call, such as a keyed retry. Move `world.destroy` to the end, after the loop.
- A handler that the wider guard refuses starts again, or gets `conflict` after an effect. Compute the write from a second look at that very field, or take a lock. `store:top` raises `conflict`, as `get` does, if it would drop an edit.
- A called handler's `math.random` counts as its caller's, also if the call raises. So does a call that times out, until a try under its key returns. An offer with `want` covers no trade after either. Send only `give`, or trade first.
- If a start's callee has an effect and then fails, the start keeps failing with that error. Catch it with `pcall`, or use `set-script --init`. A call back now runs inside the start, and sees the state as that has left it.
- Such a callee, if it has the start's creator, keeps its claims and locks through an outage, so its rivals may wait for up to ten minutes.
- An event just after a deploy that raises `state_version` may run on the old code, if an older handler is waiting for another object. Afterwards, new handlers that would wait
  are held for the new code, for five minutes at most.
- Each watch runs once more at this upgrade, and once after each restore.
- A module's constant in a nested table is read-only until the turn ends or trades, also after a read that had to wait. Store `table.clone` of it.
- Split a batch that has over 2,000 functions of `world.all` running, over 2 MiB of open calls, or over 1 MiB of offers and traded items in a turn. A creator's sleeping handlers may keep 128 MiB in a shard.
  Call stacks, the ids of reads and the items of trades now count towards a handler's [memory](../docs/capacity.md#a-shards-memory).
- Growth can get `limit` before a creator's quota is reached, and watches can be lost as `stale`, if the [shard's budget](../docs/capacity.md#a-shards-memory) is spent. Spread large worlds over regions.
  A handler that outgrows the budget's reserve after an effect waits for room, but a large crowd of them can get `limit` or `overloaded`, and so can [some](../docs/capacity.md#a-shards-memory) of its writes, calls and trades. Give such worlds nodes with more memory.
- `#` of a table with gaps, which has had a table or a function as a key, may give another border. Keep lists free of gaps.
- A script no longer loads if it has two modules of one name, or leaves a function that assigns to a module variable. Deploy a changed version of a script whose metamethods change a local table's field.

For game servers and other clients:

- Give avatars bare names and the operator as creator. A game server's event that names any other gets `denied`, or its handler's [uses of that id](../docs/security.md#avatars) fail. Keep their private fields out of values that game servers write.
- Act on an error's code, or on messages that the script writes. The runtime's own messages are no longer shown.
- A `get`, an event that changes nothing and a peek over HTTP take one more round trip between nodes, and a Rust client's purchase one more leg.
- For as long as its bound, a Rust client's `peek` asks the owner after an event for that avatar, and after any event that failed or changed a third object. It then needs that owner, as a `get` does.
- One avatar's events at an object can get `overloaded` for some seconds after a slow one. Nothing was done, so try again.
- `partial` can also mean that a handler finished, and its shard had no room to keep its large result. Do not send that event afresh.
- A cut-off node ends its streams, so reconnect to another. `missed` repeats every 3 s while an owner is out of reach, and streams of logs send it too.
- Python raises `timeout`, where it raised `denied` or `expired`, if an earlier try may have applied. Settle it with `error.key`.
- A burn or delete that waits for a trade gets `conflict` once another of its client's requests has waited 25 ms behind it. Try it again.
- A key with a control character, or a space at either end, from the command line or the Rust client is not recognised across the upgrade. Settle such changes first.
- Rust: `Extra` has the new fields `bearer` and `retries_creation`, `Failures` has `earlier` and `destroyed`, and `Reply` has new variants. Build `Extra` with `..Extra::default()`, and end a `match` on `Reply` with `_`.
- A token holder's HTTP bodies of over 8 KiB that wait for one shard get `overloaded` past 32 MiB at a node, or 8 for a creator. Send fewer at once, or try again.

## 62b93f0

The wire and disk formats have changed. See [Upgrading from 76422ca](#upgrading-from-76422ca).

### Fixed in scripts

- An object's handlers act as if they ran one at a time, unless they sleep or take a lock. A call, write, read or second
  trade between a check and its record no longer oversells.
- A turn that runs again no longer counts one item on both sides of a transfer, or acts on an `insufficient` from before a restock.
- No builtin hides a read from the guard against lost updates. `rawlen`, `table.getn`, `table.maxn`, `table.foreachi`, `gsub`,
  builtins under `pcall` and `__index` tables did.
- A second look at a value no longer lets a handler write while it keeps what it read before a wait. One with no effect yet starts again,
  keeps its locks and does not sleep again. A store's count is guarded too.
- A client's events for one avatar keep their order, also behind a handler that waits before it has changed anything.
- A paused handler no longer holds up its client's plain reads and writes, or events for other avatars. A script's writes
  and calls no longer wait behind its sends.
- Thousands of slow calls from one shard to another no longer hold up their creator's other writes, calls and sends.
- A request that has had no effect is dropped at its client's deadline, so a busy stall no longer charges buyers long after
  they timed out. A line that cannot serve a request in time refuses it at once, as `overloaded`.
- A send, timer or watch whose handler fails with no effect, by `timeout`, `stale`, `refused`, `overloaded` or `conflict`, is tried
  again for a day, where it was lost. Later sends between that pair wait for it.
- Each `world.after` with arguments and no id is its own timer, where a later one dropped it.
- A watch has one run at a time, and the next gets the newest view. One that an outage has lost learns if its object is gone.
- No old code runs on new state: `_upgrade` waits for handlers that have had effects, and others start again on the new code.
  An object refuses events if it is newer than its script, or older than a script that has no `_upgrade`.
- An `_init` or `_upgrade` that is tried again never repeats a saved turn. `_upgrade` may move a whole state into stores in one turn.
- A deploy that raises `state_version` needs an `_upgrade`, and an upgrade that never ran is not counted as done.
- `set-script` no longer wipes state through the new `_init`.
- An edit to a table from `store:get` or `store:page` is saved. `#store`, a loop over a store, and unknown arguments are `invalid`,
  as are unknown parameters of a store's listing over HTTP.
- After `math.random`, a trade under an offer with `want` is `denied`. Such an offer paid only for winning rolls.
- An object that old code spawns with its own script after a deploy gets its `_upgrade`. It used to count as upgraded.
- A script whose lines end in CR alone works like any other, and its errors name their lines.
- A name that starts with `_` is private at any depth, and as a store's key. A malformed `$vector` is `invalid`. Zero keeps its sign.

### Fixed in clusters

- At three times its peak a cluster goes on answering its peak. A busy shard gives each client a fair rate, and the client refuses
  the rest at once.
- An idempotency key no longer keeps `overloaded`, or a refusal from before its request began, such as a create's while its script's
  server is down, or an event's while `_init` times out. A retry under that key runs.
- One lost or refused batch causes one resend of a backlog, where it caused one every 100 ms until the backlog had arrived.
- Large writes past capacity are refused, where they timed out. A burst on a quiet cluster, and an outage's backlog, get no one refused.
- A busy owner keeps its shards. Peers wait longer for a node that is behind with its work, followers load ahead on spare time only, and
  nodes and switches no longer use huge pages, which stalled them. That costs 3 to 7% more CPU.
- A node that is busy with timers or large writes stays reachable. It waits for its switch, and no longer drops it.
- A machine that returns catches up at a measured pace, and takes its shards back a few at a time. Requests that do not need it are
  no longer refused.
- A failed machine's shards go evenly to its partners, where one could get nearly all. What waited for them is served oldest first.
- The backlog of a stall or a failover gets a second to pass before anything is refused.
- After a start, `/readyz` waits up to 10 s for the node to take its shards back, so that a rolling restart cannot heap them on one machine.
- What waited for a failed machine is sent once, on one path, and not at all after a second.
- An HTTP request takes two paths through the grid, so a paused machine on its way no longer delays it. Clients leave a slow machine within seconds.
- Frames that a switch lost by restarting are told of, even if an earlier one arrives after the news of the restart.
- A client's requests can no longer skip a gap unnoticed when their node restarts while over 1 MiB of them waits.
- A power cut that garbles the block being written can no longer harm the log's earlier, acknowledged entries.
- When a creator's 100,000 waiting handlers fill a shard, a further one fails with `overloaded`, so sends, timers and watches are tried again.
  One that asks for a sleep or a lock still gets `limit`.
- A client that had over 1 MiB waiting for a machine when it failed reaches it as soon as it is back. That took up to 10 s.
- A change of the map sends only the difference, and a new director sends nothing. Revocations no longer change the map.
  After a failover, subscribers are not sent the objects that they hold.
- A drain or a swap no longer waits for shards that it does not concern.
- A follower's memory peaks at about 1.3 times a large shard, where it reached three.
- A switch queues at most 160 MiB for clients that have stopped reading, where it held gigabytes.
- A token that was revoked after a backup stays dead when it is restored: `restore` retires the old tokens, unless it has `--keep-tokens`.
- The console no longer answers a new action with an old one's result, brings newer code back on a second Roll back, overwrites
  another tab's deploy, or leaves edits behind at a dead node.

### Changes

- A busy machine works to one beat, which saves CPU and packets and needs no tuning on small machines.
- The Python client has `load`, `announce` and `watch_all`. Its events that change nothing wait for no commit, as does any keyed
  event over HTTP with `?first_try=true`.
- Each object keeps a list of its sends, timers and watches that have failed: `lanternfall failed ID [--retry] [--clear]`,
  `/v1/objects/{id}/failed`, `failed` in both clients, and `sim.failed`. Backups hold it.
- `check` notes each call at which rivals wait. It no longer warns of a read between a trade and its record, or of a value that is
  kept across anything but a sleep or a lock, since both are now safe.
- An object can hold 6,000 kinds of item, and be given 5,120. It was 512 and 256.
- A script keeps eight versions. A rollback can name one with `to`, and a deploy or rollback the one that it `replaces`.
- A slow machine lends its shards to its partners within seconds. `status` and `GET /v1/cluster` name the slowest machine and any that is down.
- The log gives the cause of each takeover at both ends, and of each reset, closed link, `throttle` and spell of `refusals`.
- `bench` no longer spoils its first second by reading every node at once, batches for 1 ms and not 5, and writes reports a tenth as long.
  Latencies are rounded up by less than 1%.
- `bench --surge X` multiplies the rate in the middle third of a run. `sim-scale --changes` measures what changes of the directory cost.
- A node writes its log through io_uring where that is allowed, which saves about 5% of the CPU under load. A change to a small state logs only its fields.
- A Rust client's purchase, and its event whose handler ends in a write or call, cross the network three times and not four. A handler that
  begins with its trade never suspends.
- Nodes load memory ahead of the work that needs it, which saves 7 to 13% of an event's own CPU. They return freed memory sooner, and hold about an eighth less.
- `scripts/test` first installs the system packages that it lacks.
- On 64 machines an event takes about 800 bytes between switches, where it took over 1,200. On a grid of several rows, a very busy
  game server links to a machine in each row and column, and not only to two.

### Upgrading from 76422ca

For operators:

- The wire protocol has changed. Stop all nodes, replace the program, start them again, and rebuild game servers that use the Rust client.
- Data folders and backups open as they are, but 76422ca cannot read a folder afterwards, nor a new backup. To be able to go back,
  take a backup with 76422ca first.
- Before you upgrade, deploy the newer version of any script that you rolled back past a `state_version`. To go back, deploy
  a higher version that converts the state. Give each script whose `state_version` is over 1 an `_upgrade`, which may be empty.
- After a `restore` under the old credentials, read the operator's token from the cluster's file again, and make new tokens for
  everyone else. To keep the old ones, add `--keep-tokens`.
- `lanternfall_overloaded_total` does not count what clients refuse themselves. Alert on the log's `throttle` lines too.
- Remove `--gather-ms`, `--gap-ms`, `--packets-per-s` and `--client-packets-per-s` from your command lines, and the fields for switches
  from any `grid::Settings`. A busy machine now works to one beat, whose period it finds by itself.
- `bench`'s figures have changed with its batching. Compare two builds with one driver.

For creators:

- Run `lanternfall check`. It names each call at which rivals now wait, and they wait for as long as that call does. On a
  busy object, record before the call, or read the field only after it.
- Code that took `limit` to mean too many waiting handlers should expect `overloaded` too, and may try again.
- A `busy` flag that is set only around a call no longer turns a rival away: the rival waits, and then runs. To turn it away,
  follow the flag with `world.sleep(0)`.
- A turn's first trade now commits with that turn after an effect too, so an error before the next read or wait undoes it.
  To keep it, `pcall` the later code.
- Of two handlers that hold claims and call each other's objects, one can get `conflict`. That call never applies, so try it again.
- So can one of two that wait for each other over a store's key or a computed field. Read those before the first effect.
  Over the last goods, only a trade of them raises it.
- After an effect, a handler that keeps a value from before a wait, if only for a test, gets `conflict` when it overwrites another's change, even after a second look. Compute the write from the second look, or drop the old value before the wait.
- A fresh read that follows a read of `self` is asked again each time that its turn runs. On a busy object, put it first.
- A send whose handler waits for a read or a trade is no longer passed by later sends of its pair, so that pair goes one at a time.
  Where order does not matter and volume does, use `world.call`, or begin the handler with `world.sleep(0)`.
- If a script's write must follow a send's handler, use `world.call` in place of the send.
- A handler that turns a send down with `error({ code = "refused" })`, or with `conflict`, `overloaded`, `stale` or `timeout`, now
  gets it again, and holds up that sender's later sends. Raise another code, such as `denied`, or return.
- If a `world.after` with arguments is meant to replace an earlier one, give it an `id`, and give that to `world.cancel` too.
- A watch's handler that loops for ever now gets no later view. Move the loop to `world.every`.
- An `_init` or `_upgrade` that fails after a saved turn goes on from there. If it relied on starting over, loop inside it.
- To have `set-script` run `_init` and end all timers and watches, add `--init`, or `init` over HTTP and in Python.
- A table from a store is live. If a script changes one only to show it, or to set it under another key, `table.clone` it first.
  If it keeps one across a wait and then gets that key again, edit the newer table. Drop any extra arguments to a store's calls.
- Rename nested fields and stores' keys that start with `_` if other creators or game servers must see or write them.
- An inventory's size beyond 256 bytes, and a script's older versions, now count toward the creator's 64 MiB in a shard. Past half
  of that, its objects with such inventories take no gifts of new kinds. Spread large inventories over regions.
- Handlers that were already suspended finish with copies from stores, zero without its sign, and offers as before.

For game servers and other clients:

- Only one avatar's events keep their order behind a paused handler. If a later request must see an event's changes, give both
  events the same `avatar`, or wait for the event's answer first.
- An event that waits for a lock, a read or a trade no longer runs after its client has timed out. Give it a longer timeout,
  or have its handler `world.send` the work to itself. A handler that has slept or had an effect still finishes.
- One busy object can now answer `overloaded` on an idle cluster. Nothing was done, so try again, with a longer timeout.
- Send offers without `want` to handlers that call `math.random` before they trade, or move the draw after the trade.
- Send a table whose only key is `$vector` as `$$vector`. Clients that parse numbers as integers must accept `-0.0`.
- Drop any parameter of a store's listing other than `after`, `limit`, `top` and `timeout_ms`.
- A revocation no longer raises `map_version`. In Rust, `ShardMap` has no `revoked`: list them with `TokenRequest::ListRevoked`.
- Rust: `Op::Source` answers with a table, so read its `source`. `Op::SetScript` takes `script` and `init`.

## 76422ca

### Fixed

- A handler is atomic until its first effect, and does the same on a cold replica as on a warm one. If what it read changes
  while it waits, it runs again, so "check, trade, record" needs no lock. `world.read(self.id)` shows its own changes.
- Lost updates are caught at any depth of the state, and `check` warns of two mistakes with turns.
- A watch's handler that runs again gets the newest view, with its true age.
- `overloaded`, `refused` and `stale` always mean that nothing was done. After an effect the answer is `partial` (424).
- A backup leaves nothing out. It now holds suspended handlers of any size, scripts' writes and calls that are on their
  way, and transfer history. Ctrl-C removes the partial file and frees the captures. Files of 0.1.0 still restore, with a
  warning if they lack handlers: take a new backup after upgrading. `--json` no longer has `suspended_handlers_left_out`.
- Crafted ids no longer slow a node's hash tables, and strings that collide in Luau count against the handler's CPU.
- A whole number beyond 2^53 is `invalid`, where it was rounded. Nulls in state that a handler does not touch are kept.
- An object whose `_init` failed answers events with that error, and `_init` is tried again until it succeeds.
- `world.every` runs one tick at a time, and keeps its phase through failovers.
- An HTTP reader that switches nodes no longer sees versions go back, in `GET` or on `/v1/watch`.
- Unfinished HTTP requests take bounded memory, for each holder and in all. A watcher that vanishes frees its quota in 20 s.
- The console applies each change once, keeps edits for their own holder, stays live in many tabs, and says when its
  node is gone or shards wait. `GET /v1/nodes` and `waiting` in `/v1/cluster` are new.
- One creator's large results no longer use up a game server's quota of keys for other objects, and one slow HTTP request
  no longer holds back a node's other callers.
- Many HTTP watchers of a large object no longer slow a node's other callers.
- The Python client reports `Missed` emits, reads TLS cluster files, takes any string as a key, and leaves a paused node in 3 s.

### Changes

- `world.store` gives an object keyed collections outside its 64 KiB of state, with `get`, `set`, `count`, `page` and `top`.
  A creator has 256 MiB for them in each shard. They are in backups, and can be read over HTTP, in the console and with `sim.store`.
- Only a shard's owner keeps it in memory. The other members store its log and the owner's snapshots, and load it to take
  over. A node needs about 40% less memory, and a small change in a large table logs only itself.
- Replicas come straight from their owners, so they are younger in a large cluster. News of a failover reaches every node at once.
- A node answers `overloaded` while the cluster's machines or links are congested, before leases and replicas run late.
- Scripts can be listed and deleted, and an object's script can be changed: over HTTP, with `scripts` and `set-script`, in Python and in the console.
- Metrics have help text, and count errors, timeouts and sync times. `docs/metrics.md` lists each series.
- `load` no longer holds its file in memory.
- A machine's nodes share a switch, which carries all their traffic over a few standing TLS links, in a bounded number of
  packets. Game servers connect to two machines, not to every node. `up --machines`, `lanternfall switch`, `node --attach`,
  `machines` in `cluster.json`, and `bench`'s `packets_per_machine_s` and `--brief` are new. Nothing uses UDP.
- Rust: `Client::close` lets the cluster forget a client at once, and `Options` has `machine` and `grid`. A revoked token's
  calls fail at once. `sim` runs the real switches, and `sim-scale` takes `--machines` and prints other fields.
- `GET /v1/objects/{id}/key` gives brief keys, which a steady stream of changes can afford. They are Python's default.
- An HTTP event with no key that changes nothing waits for no commit, and costs less than half the CPU.
- HTTP: `POST /v1/watch` takes its ids in the body, `Last-Event-ID` draws `missed`, and 429 and 503 have `Retry-After`.
- Operators can list, rotate and revoke every token on a running cluster, the root token included. Revoking a token also
  revokes those made with it. `POST /v1/tokens` honours its key. `token ROLE NAME --client-file FILE` writes a cluster file
  with no operator token, and a `metrics` token reads only `/metrics`.
- Scripts can share code with `require("./name")`, and can store and send vectors. A view has its object's `creator`.
- A script can raise its `state_version`, and each object then runs `_upgrade` once.
- Timers take an `id`, so that each player can have one, and an object can have 10,000.
- `check` finds timers and watches that name a missing handler. `deploy` and `sim.deploy` refuse what `check` refuses.
- Builtins match stock Luau but for the [listed differences](../docs/limits.md#the-luau-that-scripts-get). Scripts now have
  `buffer`, `newproxy`, `string.pack`, `table.maxn`, `table.foreach` and `table.foreachi`.
- An install from a git URL is built without Luau's assertions, like any other.

### Upgrading from 0.1.0

- Handlers that 0.1.0 left suspended finish under its rules. For the rest, read [Turns](../docs/script-api.md#turns), run
  `lanternfall check`, and look for these:
  - Changes before a read or a first trade are no longer seen by others while it waits, and an error undoes them. Where they
    must be, as with a `busy` flag that is meant to turn others away, follow them with `world.sleep(0)`.
  - An error after a first trade, before the next read or wait, now undoes the trade. To keep it, `pcall` the later code.
  - After an effect, every read ends a turn, and `world.lock` always does. Fetch a table from `self.state` again after one.
    Reads after an effect count towards the 1 MiB that a waiting handler may have read.
  - Overwriting a value inside a table can now raise `conflict`, where it lost another's update. Read it again first.
  - A handler that changes state and then trades makes its client's later requests to the object wait. Trade first.
- Clients: handle `partial`, and do not send such an event afresh.
- The wire protocol has changed. Stop all nodes, replace the program, start them again, and rebuild game servers with this
  client library.
- The nodes of a hosts line with `nodes=` now share its first binary port. Write `cluster.json` again, and give `--join`
  only such ports. `host` starts the switch. If you start nodes one by one, also run `lanternfall switch HOST:PORT`.
- **If nodes have joined the cluster,** every node must keep its port, and one that would lose it refuses to start. In each
  hosts file, replace a line such as `a nodes=2` with one for each node: `a http=7400 port=7402` and `a http=7401 port=7403`,
  in the same place and with the same `machine=` and `zone=`. Each node then has its own switch. To share switches, join
  new hosts and drain these.
- Remove `--no-datagrams`. `--cell-size` now counts machines, and `--gather-ms` and `--rtt-ms` belong to the switch.
  `lanternfall_datagrams_received_total` is gone.
- Rust: a `ClusterFile`, `ClusterNode` or `Options` written out in code needs `..Default::default()` for the new fields.
  A program that drives a `Session` itself must now drive an `Endpoint`.
- A creator's test takes two to three times as long for each virtual hour.
- Data folders open as they are, but 0.1.0 cannot read them afterwards. To be able to go back, take a backup with 0.1.0 first.
- Old tokens and revocations hold, but old tokens are not listed and their makers are not known. Replace them, and then run
  `lanternfall token revoke unlisted`. If clients were given `cluster.json`, give them client files, and run
  `lanternfall token rotate 0000000000000000`.
- `DELETE /v1/tokens/{id}` answers `{revoked}`, and also ends what that token has made since the upgrade. To keep those, rotate it.
- `max_age_ms` alone now reads from the owner. To read from a replica, also give `min_version` (`--min-version`): the last
  version that you saw, or 0.
- Python: `watch` also yields `Missed`, so do not take all that is not a `View` for an `Emit`. Keys are sent as UTF-8, as by
  other clients: finish resending those with accented letters or outer spaces before you upgrade the client.
- Python: `error.key` of a call without `key=` now lasts two minutes, not 24 hours. Pass your own key to resend later than that.
- An HTTP event with no key that succeeds and changes nothing returns no `Idempotency-Key`. Send a key if you need one.
- Send ids beyond 2^53 as strings. Numbers that were already rounded stay as they are, and `add` refuses to change them.
- Storing a table that has a metatable, or one table under two names, is now `invalid`: both were silently lost after
  the event. Store plain data, and `table.clone` for a second copy. So is a new gap in a stored list, as it already was in a
  new one: use `false` for an empty place. Gaps that are already stored stay.
- `sim.spawn` makes a creator's object, unless its name is bare. Give `creator = "operator"` where a test means the operator's.
- A table whose only key is `$vector` now stands for a vector in JSON, and a plain table with only that key is shown as `$$vector`.
- After `math.randomseed(n)`, `math.random` gives stock Luau's numbers and not 0.1.0's. Store whatever a script generates
  from a fixed seed before you upgrade. `pcall` gets Luau's own text, not a table, for a write to a frozen table and for bad
  arguments to `math.random`, `pairs` and `next`.
- Objects whose `_init` failed under 0.1.0 count as started. Delete them and make them again.


## What each stored format added

[The manual](../docs/disk-format.md#formats-inside-the-files) has today's formats.

| Part | 0.1.0 | 76422ca | 62b93f0 | 7cc21189 |
|---|---|---|---|---|
| A shard's state, in a snapshot | 1 | 2 adds `state_version`s and stores | 3 adds the sends, timers and watches that are retried or have failed | 4 adds what each watch was last told, what senders have heard behind an open letter, the mark of a restore that has not finished, and where the memory budget's reserve begins |
| A suspended handler's notes | 2 | 3 has turns that pause | 4 has live tables from stores, and zero's sign. A handler ends under the rules of the format that it began with. | 5 adds the path and line of a refused write, the place where a trace was given up, and a callee's draws. An older handler's notes get a mark at its first turn here, from which tables' lengths no longer depend on addresses |
| A backup | 2 | 3 | 4 adds `delivery` lines for retries and failures, each script's `versions`, and a mark of the token that took it | 5 adds a `counters` line with the highest clock and version, the state version of each script and handler's source, the credentials' `signer`, the version at which each object was made, what each watch was last told, each handler's rank by age and whether a caller waited for it, and `#avatar` after the handler's name in a watch, letter or refused send whose target a client named as an avatar |

In 0.2.0, a snapshot's format 5 added the timers' clock, the agreed Unix time, backups' cuts, handlers' committed trades, stays, sensors, the time of the restore and lately deleted avatars.
The notes' format 6 dropped the trace, and added frozen tables, standing offers and the options of sleeps and locks. A backup's format 6 added stays and sensors, and gave a unique item its properties in place of its count.
In 0.3.0, a backup's format 7 added handlers' standings, whole lives and tokens' wards.

## Records that grew with no format number

The records below have grown since 76422ca in ways that older bytes still satisfy, so they need no format number:

| Record | Holds |
|---|---|
| A suspended handler's progress | Its waits and locks, and then one of the tags below. Since format 9, a later record may name only the waits that began or ended. |
| An object's life | The low 32 bits of the version at which it was made. A restored object has that whole version, plus 2^32. |
| A handler in a backup | Its first byte is 1. If its object is gone, that is 2, and its creator and life follow. |
| A trade that a handler waits for | Its one leg, or an empty id and a list of legs |
| A handler's event | It ended with an optional view. Tag 2 in that place is followed by its client's role and name. |
| An error | Its code, with bit 6 for `had_effect` and bit 5 for a callee's draw, and then its message. With bit 7, its cause follows. Without, the cause is read from the words that releases up to 7cc21189 used. |
| A letter's depth | Bit 7 if its callers' claims follow, and bit 6 if it is exempt from the memory budget, as the handlers of 62b93f0 and earlier are |
| An offer | Its two sides. If it has more, it begins with the one-byte value 255. |
| A token's holder | Its regions follow its name and a space |
| A script's object | `_current` and `_previous`, and then `_older1` to `_older6` and their order of deploy in `_numbers`. `_dropped` has the last hash of each `state_version` that is no longer kept, and may be absent. Since format 9, each version is written sealed. |
| The register of tokens | Up to format 8, a field of `$map:tokens` for each token. The first request after that turns those into pages of up to 48 rows, in five stores of that object. |
| The directory's object | The map and the revoked tokens in its first field, and one more field for each later change. The first is written afresh once those outweigh it. Each suspension or resumption is one more revoked number, and `$map:bans` has the names. |

Only tags 5 and 6 of a handler's progress are still written. A *claim* is what the handler keeps of its object's [gate](../docs/architecture.md#the-gate).

| Tag | Meaning, and what follows |
|---|---|
| 0, 1 | The handler has had no effect yet, or has had one. |
| 2 | A flag for an effect, the handler's claim, and the claims of the handlers that wait for it. Only releases up to 7cc21189 wrote tags 2 and 3, and their claimants hold the gate together. |
| 3 | The same, for a run whose timer has been set again or cancelled. |
| 4 | Flags for an effect and for such a timer, and one for an object that is deleted when the handler releases it. Then come the claim, with its role and hashed footprint, and the calls that caused the handler. |
| 5 | It adds the handler's *standing*: its stay, its deadline, its delivery's tries, whether its key is freed on failure, and each wait's receipt and options. |
| 6 | It adds a list of rarer details. |

## Worlds with no id

Two worlds that were both founded by 62b93f0 or earlier have the same id, until `found` gives one its own. Their nodes may wait for the directory after a restart with different maps.
A node whose saved map the directory has never had exits. A folder
with an older map passes for a replaced disk, and its copies are replaced. Two such folders stop each shard that they share, until the
wrong ones are emptied. So in such a world two members rebuild a shard on two new disks only if they have heard each within 30 s of its being empty,
or keep every shard that it keeps. If they were down then, or have restarted since, wait until the new disk's other shards are served, and empty it again.
Two earlier folders can still rebuild their shards on two disks of the later world that are empty at that time.
