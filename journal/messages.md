# Messages that hold nothing

Sending to 1,001 listeners failed, and a watch heard 16 to 23 of 40 announcements. A question held its asker, any creator could overhear a dialog, and sales could only be polled.

Each new call is kept as something that the ledger already has, so failovers, splits, quotas and the gate knew it from the start, and no stored format changed.

| Call | Is kept as |
|---|---|
| `listen` | A watch whose target is `id/emit` |
| `reply` | An unnamed timer that says `timeout` after a minute, and a call that names it |
| `keep` | A send to a hidden object, whose store is the feed |
| `to` | A send to the avatar's shard, and another from there to its region's |

## Listens

A listening shard asks the emitter's owner every two seconds, and the owner numbers each emit and multicasts it once to each node. A jump in the numbers is a gap.
The design proposed the replicas' subscriptions. Those would also have streamed the emitter's state, and their covers, epochs and resets are not needed once emits have numbers.

The hard case is the start. A listen may be acknowledged before the owner has heard of it. To run `_missed` for every new listener would make it meaningless, and to hold the
acknowledgement would let the emitter's outage delay the listener. So the owner says how long the topic has been quiet, from a table of fixed size, and the listener has a gap only if it
has waited longer than that. This compares spans on two clocks. A listener whose clock stands still loses its reign, which is a gap too: a story freezes one for 30 to 500 ms.
Only a pause that its followers cannot see either could hide a gap, and the promises list that among their assumptions.

What a listener has heard is not logged, so each failover, move or split at either end runs `_missed`, whether or not an emit was lost. An emit that is too large or too frequent is a gap
and no error, or any stranger could make a script fail by listening to it. For the same reason the topics that an owner serves are bounded only by the listeners' quotas, as watches are.

## Replies

The design had replies as letters. The receiver would then have carried a return address through its retries, lists of failures and returned sends. As a call, all of it is at the sender,
and the timer settles the race between the receipt and the timeout. The price is that a failed send is not tried again: its reply gets the error.

Such a send cannot be logged at its receiver, and at first that broke the order of sends in both directions. Later sends were logged past it at an object that was slow to start,
and it passed an earlier one that was being tried again. Now they stay parked behind it. Where it could keep its place only by filling its sender's outbox, in a full line or behind a failing send, its reply is `overloaded`.

## Emits for one avatar

The first plan showed them in the avatar's part of a stream. A greeter would then often have spoken before the server had asked for that part. Passing them on to the region costs one more letter.
They are counted by the second in which they were made, so a backlog after an outage is not taken for a flood. `{ to = event.avatar }` is an empty table if no avatar sent the event,
so empty options raise `invalid`. With `keep` beside it, that mistake cannot be seen. A kept emit was at first also public, so any creator could overhear a vendor's sales.
Now no emit with options is public, and a script that wants both emits twice.

## A feed after a restore

A restored feed went on from its backup's last number, so a reader whose cursor was past that skipped new sales with no error.

| Option | |
|---|---|
| A cursor that also has its entry's time | Every reader would have to keep it, and one that did not would skip as before. |
| Number every entry by the clock | Every world would get long numbers with gaps. |
| Go on from the time of the restore, in microseconds | Chosen, and the only one built. No reader changes. Each ledger keeps that time, since a feed may be younger than the backup. |

## Figures

Five nodes on eight cores, built without LTO, on a busy host, with one run each. CPU is that of all nodes, less their idle use. Each listener saved what it heard.

| Listeners | Announcements, five a second | Heard all | Untold gaps, or out of order | CPU for each hearing | Until the last has heard |
|---|---|---|---|---|---|
| 500 | 20 | 500 | 0 | 26 µs | 2 ms |
| 50,000 | 20 | 50,000 | 0 | 4.2 µs | 41 ms |
| 50,000, with one node paused for 2 s and the crier's killed | 60 | 39,775. The rest lost one or two, and all were told. | 0 | | 41 ms |

The story `a_crowd_hears_every_cry_in_order_from_one_copy_for_each_node` counts four messages for each announcement to 2,000 listeners on five nodes.
On five real nodes, with listeners that save nothing, 40 announcements in 4.5 s went with 2,542 and 2,550 messages of all kinds for 500 listeners, and 2,524 and 2,527 for 50,000. With no emit there were 2,403 to 2,549. The nodes counted exactly 40 handlers for each listener.

| 50,000 of | CPU for each |
|---|---|
| A plain send | 16 µs |
| A send and its reply | 25 µs |
| A kept emit | 20 µs |
| An emit for an avatar | 21 µs |

`lanternfall feed` read 50,000 entries in 0.13 s, and posted 3,300 a second to a local Python service. It posts one at a time, so a service 50 ms away gets 20 a second.

The standard mix gave 62,700, 53,500 and 55,300 answers a second for each core, in turns with 55,000, 59,100 and 53,800 for ffeeafc5. That build also had goods, legs and presence.
Three of the six runs broke a limit on latency, one of them ffeeafc5's. So this shows no cost, but could hide one of several percent.

## Checks

One stormy seed in five has squares with criers, listeners and askers. Its first run found that backups left out the feed's object, as they did every id with a `$` that is no script.

| Planted mistake | Seeds until caught |
|---|---|
| A listener's new owner tells no gap | 4 |
| An emitter's new spell is no gap | 6 and 16 in two ranges, and not in 80 of a third |
| A receipt just after a takeover leaves the timeout standing | 4 |
| A kept emit is dropped just after a takeover | 2 |
