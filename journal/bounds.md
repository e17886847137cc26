# Every bound of release 7cc21189

The manual lists the limits that a user can meet. This page keeps the whole set as it stood at that release, with what happens past each.
Its length is the argument for merging them. The numbers in force stand beside their constants.

## A shard's memory

Each shard has a budget over all its creators, so that another node can always take it over. It is about a thirtieth of its owner's
memory with four shards a node, or `(memory − 256 MiB) / (6 × shards a node + 6)`, and at least 16 MiB. A node's memory is its even part of
the machine's or its cgroup's, or its limit on data (`ulimit -d`) if that is less. A node logs the budget as `shard_bytes`
when it starts. Give a cluster's nodes the same memory.

The budget counts all of a creator's share above. It also counts waiting handlers, at 4 KiB each and their heap, arguments, notes
and locks, and the shard's code, letters, parked requests, keys and unheard answers.

Each holder may have three times what is free. So one creator alone gets three quarters, and the largest is refused first.

| What | Has room in | Past it |
|---|---|---|
| A creator's objects, stores, timers, watches, scripts, and handlers that sleep or wait for a lock | The budget | `limit` |
| The same, for handlers that have had effects and for scripts' writes and calls | One and a half budgets, of which the rows below take nothing | `limit` |
| A creator's other waiting handlers, letters and parked requests | What is free of the budget, and a quarter more. Half more for handlers that have had effects. | `overloaded` |
| Their letters alone | A quarter of the budget. Half for handlers that have had effects. | `overloaded` |
| Creators' requests of 2 KiB or more that wait to run | A quarter more. A creator may have half of that, and a third for one object. | `overloaded`. A send waits in its outbox. |
| A token holder's keys for one creator's objects | What is free of the budget, and a quarter more, of which keys for the operators' objects take nothing. When that is full, a 32nd of the budget each, from another quarter. | `overloaded` |
| Their results of over 1 KiB | The budget | As past the keys' [own quota](#queues-and-records) |
| The same, from handlers that have had effects | Seven eighths of the budget | Events under new keys get `overloaded` |
| The same, from those that were already running then | The budget, or a 64th of it once all creators' keys take two budgets | The handler's changes stand. Its caller and every resend get `partial` in place of the result. |
| The objects that creators watch from the shard | A quarter more, in equal parts for those who need that much | The watches that do not fit are lost as `stale`, until there is room |
| The operators' objects, their own and game servers' requests to those, and a restore | Anything. They count as half the budget at most. | |
| The arguments, notes, locks and code of the operators' handlers that sleep or wait for a lock | One budget, and 128 MiB at most. Half more for handlers that have had effects. | `limit` |

A handler that a creator starts on an operator's object counts as that creator's. Reads, deletes and the verdicts of trades
always pass. A shard that is past its budget when it is taken over or restored opens whole, and handlers that have had effects
get their room above what it then holds. Later owners with a like budget do not raise that room again.

A handler that has had an effect waits for that room. A turn that would end it for want of room is undone, and runs again after
0.1 to 10 s, until it fits. A refused write or call is not itself such an effect. Its creator's log says so once. Delete something, or restart the nodes with more memory.

| Meanwhile | What happens |
|---|---|
| Its caller | Gets `timeout` at its deadline |
| Its locks and its claim | It keeps them. After ten minutes it gives up with the table's error if another handler of its object is waiting or has asked for one of those locks, since that one might make the room. |
| Its memory | It keeps its notes and arguments. Those who wait may keep a quarter of the budget between them, in which a sleeper counts only with its notes. A further one gets the table's error, and ends. |
| Its other branches in `world.all` | They are held back, and take their answers afterwards. A new owner gives the open calls, writes, trades and reads of any handler with branches and an effect at least 2 s. |
| A call inside `pcall` | Raises the table's error at once, and the handler goes on |
| A write, call or trade that was refused for its own creator's share, in any shard | Is made again with each try. A script's key does not keep such a refusal. |
| One that was refused for another creator's share, or whose callee had had an effect or drawn a random number | Raises the table's error |
| A write or call whose object has since written, called or sent, or has a new owner | Raises the table's error, since it must not land after a later one. So does any in a handler that a start waits for, unless that error is `overloaded`. |

The budget refuses nothing to a handler that 62b93f0 or an earlier release left suspended, nor to its writes and calls. Only its creator's
share bounds it. A handler that it calls is exempt too, until that one's shard changes owner. One that it sends to is not.

Once a node's replicas of over 1 KiB take two budgets, those that no one watches are dropped 100 ms after their last read.

A node that holds twice its usual number of shards, each of one and a half budgets or more, stands 2 s later for each further one, and 16 s at most.
So other members take those if they can.

## Data in transit

A letter or a view is *large* from 2 KiB.

| What | Limit | Past it |
|---|---|---|
| A node's letters and views that other nodes have not read | A quarter of a shard's budget, and 64 MiB at most. No more for one node and class than is free of that. | Large letters stay in their outboxes, and large fetches wait. A subscriber skips large updates, and later gets the newest view. |
| A node's large updates in one step; a shard's views for followers; and its emits | A quarter of that, each | Updates as above. The others go in later steps, and the shard runs no script while emits wait. |
| A shard's large answers to fetches in one step | 1 MiB | They go in the next |
| A log entry; a frame between nodes; a backup's page | 512 KiB; 128 KiB; 256 KiB. Each ends with the turn, message or record that takes it past that. | The rest go in the next. An entry of over 4 MiB is sent in pieces of 1 MiB. |
| One creator's letters from one shard to another that have not been taken | 4,096, where a letter counts once more for each 2 KiB | The rest stay in the outbox |
| A shard's changes that are not yet saved | A 32nd of its budget, and 16 MiB at most | It runs nothing until they are. A creator with 64 requests waiting gets `overloaded`. |
| What a switch keeps until it is acknowledged; what it holds out of order; what it queues for links, for clients, and for a node | Each no more than a 32nd of its memory, or 32 MiB if that is more | The channel, client or node that is furthest behind is reset, and its frames are sent again |

Each follower keeps a twelfth of a budget of a shard's current scripts, for first uses while its owner is down.

## Queues and records

| What | Limit | Past it |
|---|---|---|
| A creator's waiting work in one shard | 100 ms of waiting, or 1 s if there are under 256 pieces and under 250 ms of work. A backlog of under 500 ms of work first gets 1 s to pass, unless the queue was full in the last 3 s. In the first 400 ms after a takeover, any 25,000 pieces. | `overloaded` |
| The same, for a script that spawns | 10,000 pieces | `overloaded` |
| Deletes, deploys, rollbacks and changes of script by the operator or the creator, when that queue is full | 256 at a time, at its head, unless one would pass its own client's request to the same object | `overloaded` |
| A round of the creators that have work in one shard, if there are 64 or more | 100 ms, with the same grace. Those whose work takes more than a slice at a time have a separate round, which refuses only them. | `overloaded` |
| Clients' requests to one shard, while most nodes' messages reach its owner over 45 ms late, or its queues are long for everyone | After a surge, or at 180 ms, the limit begins at once. Under the usual load it begins after 1 s at 145 ms, 2 s at 95, and so on. It is a rate that falls until they are on time, to 100 a second at least. Each KiB counts as one more request. Clients get equal shares, and refuse their excess themselves, so no node's metrics count it. A nearly idle client or shard may first pass 8,192. Operators' changes to the cluster, backups, deletes, deploys, rollbacks and changes of script are exempt. | `overloaded` |
| One client's requests of over 1 KiB to one shard, once its oldest has waited 100 ms | The bytes that the shard has lately answered in half of the request's time, and at least 256 KiB for each second of that | `overloaded` |
| One creator's requests that wait for another creator's objects in one shard | 8,192 | `overloaded`. A send waits at its sender, as do its creator's later sends to that shard. Writes and calls pass them, up to 50 ms late. |
| Requests that wait for `_init` or a script | 10,000 for an object. Clients' requests for a creator's starts in one shard that wait for the same shards take no more than is free of 64 MiB, so 32 MiB at most. | `overloaded`. A send is logged at its object instead, as is one that has waited 2 to 4 s. |
| A creator's deploys that wait at one shard | 256 | `overloaded` |
| Undecided trades with one object | From one shard, no more than is free of 2,048, so 1,024 at most. Its gifts stop at half of what is free of 1,536, so at 512 or fewer. A trade counts once more for each KiB of its items. | Further ones wait, and ask again. Past 1,024 asks in 250 ms they get `overloaded` instead, and a shard that has heard so refuses its own trades with that object for 50 ms. |
| A trade's hold on the other side, from its vote until its handler takes that | 250 ms | The hold is released, and asked for again |
| A creator's suspended handlers in one shard that wait for the same shards, or that sleep or wait for locks | No more than is free of 200,000, so 100,000 at most. Twice that for those that have had effects. | `overloaded`, or `limit` for a sleep or a lock |
| A creator's undelivered sends, writes and calls from one shard | To any one shard, 20,000, and no more than is free of 64 MiB, so 32 MiB at most, or a twelfth of the shard's budget | `overloaded` |
| A line at one object | What it has lately served in the time that the request has left | `overloaded` |
| One client's events for one avatar that have ended ahead of an earlier one | 8, or what that line has lately served in a quarter of the time that the event has left | `overloaded`. Until that line is empty, it also refuses every new event that was given at most twice the time of one that it has refused |
| What waits for another try at one object | 32 MiB, and a day for each | It goes on the list of failures |
| Sends that are logged behind those, or for `_init` | Until the object has 16 MiB waiting | The send goes on its sender's list, as `overloaded` |
| A creator's own failures, on the lists of its objects in one shard | 32 MiB. For the operator 256 MiB, or half the shard's budget if that is less. | Its `world.send` there, and `world.after` with `args`, raise `overloaded`. Its sends to there go on their senders' lists. From half of that, failed watches, repeating timers and timers with no `args` are only logged |
| Another creator's failed sends on those lists | 2 MiB for each | Its further sends go on their senders' lists, as `overloaded` |
| Failures in one answer; and that one request retries or clears | The latest 1,000, or about 1 MiB; the oldest 10,000, or about 10 MiB | `earlier` counts the rest; ask again |
| Live tokens in a cluster | 100,000 | `limit` |
| One token holder's remembered keys, for one creator's objects in one shard | 1,000,000 of its own and 2,000,000 brief ones | `overloaded`; none is forgotten |
| The outcomes that either kind of those keys keep | 128 MiB | A handler whose result has over 1 KiB is undone with `overloaded`, unless it has had an effect. Past 256 MiB, events under new keys get `overloaded` before they begin. No outcome is forgotten. |
| A client's requests to one shard whose answers it has not heard | 200,000, and 64 MiB | Further ones wait, or time out |
| The same over all of a creator's own connections, with 4 KiB for each session of the last 10 minutes | 32 MiB | `overloaded`, and at 64 MiB the connection is closed |
| Peeks at one node that wait for the same shard | No more than is free of 200,000, so 100,000 at most. Creators' own connections share another 20,000 in the same way. | `overloaded` |
| Objects of one shard that one connection follows | 100,000, or 1,000 for a creator | `limit` |
| What a client has not read | 5 s, or 64 MiB from one machine. A switch queues at most 160 MiB for all its clients, and drops the stalled ones' first. | It is reset: it sends again and its views catch up, but it misses emits |
| Reads, burns and deletes in a shard that wait for the verdicts of one other | No more than is free of 200,000 | `overloaded` |
| A client's wait behind its own burn or delete, while that waits for a trade's verdict | 25 ms | The burn or delete gets `conflict` |
| A delete's wait for handlers that have had an effect and are at no sleep or lock | 1 s, half of the request's time, or 25 ms once its client has sent more. 256 wait in a shard. | The delete gets `conflict`. Its key keeps that outcome, so try again under a new key. One that comes one to ten minutes after the first refusal, under the same owner, ends those handlers with `not_found`. To let them finish, give the object another script first. |
| Ids in one page of a listing | 1,000 | Ask for the next page |
| One token holder's listings that wait at one shard | 1,024 | `overloaded` |
| Life of a key that the caller chose | 24 hours | It is a new key again |
| Life of a key that a node made | About 3 minutes | `expired` |
| Time in which the client library can resend | 10 minutes | `expired` |

## Disks and members

| What | Limit | Past it |
|---|---|---|
| A write that a node's disk does not finish | 2 s, and then 30 s | The node is not ready, and then its copies are rebuilt elsewhere |
| A copy that lacks a committed change | 2 s | The node is not ready |
| Two of a shard's nodes say that their copies are lost | 3 s | The other two rebuild them |
| Restarted members wait for a shard's fourth | 30 s | They go on without it |

