# Bug 34: a pause that the clock did not show gave an old fresh read, and too small an age

**Partly fixed.** [Some pauses](#what-no-fix-can-give) cannot be seen, and marked tests show them. 62b93f0's manual put every hidden pause beyond its assumptions.

## How it showed

A machine was frozen with its clock, as a hypervisor can. After 5 s its deposed owner answered a `get` with a replaced value. After 280 ms a script
read a replica past its bound. A deposed owner also vouched for replicas, and refused trades for want of coins that the buyer had since been given.

## Cause

Leases and ages rested on the node's own clock alone.

## Fix

| Whose clock stood still | What could be wrong | Now |
|---|---|---|
| The owner's | An answer that logs nothing, or a vote against a trade | It leaves once two followers have echoed a stamp from that step or a later one (`owner/gate.rs`). |
| | A fetch, an update or a watermark | The reader ties its clock to a confirmed reading of the owner's, and trusts only the span since (`replica/ties.rs`). A fetch that no tie covers waits for the followers. |
| The reader's | An answer that logs nothing | Followers' answers carry their clocks. An owner that has lost time against two of them steps down, and its node drops its trust in its replicas (`log`'s `group/lost_time.rs`). |
| | A turn that is saved | Its entry is not proposed until the followers have made that check (`node/proposals.rs`). |
| | A peek | It waits for that check, or for a fetch that the owner's followers confirm (`node/clients.rs`). |

The last two waits are spared if the client's clock vouches for the node's (`node/client_clocks.rs`). The standard mix needs that: its doors read a replica and write,
so every entry would wait, and a purchase at 40 ms would take two more round trips. That was reckoned, and not run.

A reading from an owner that lies in the reader's future also shows lost time.

A node also drops its trust in its replicas when its hypervisor's VMClock device reports a disruption (`server/src/hypervisor.rs`).

## What no fix can give

- A pause can fall between the last check and the use. So a view's age counts back from when its request was sent or its read was asked, and not from when the script got it. For a client, that
  is the same as a pause just after the read.
- Clocks are compared through messages, and a pause that is no longer than their journeys looks like a quicker journey. So one of up to 20 ms, or about two round trips to the
  followers, can go unseen and add its length to an age.
- A clock that stands still with this one shows nothing. So two such followers can confirm a step before the third is heard, whether they stood still with the owner, or for as long at another time between two echoes.
  To wait for all three would make every failed follower stop its shard, and would not help where all four share a machine.

## A pause that passes for jitter

In seed 60408375 a request was sent 15 ms into a hidden pause of 46 ms. Its client's lead had fallen by that much, which was within the 20 ms allowed for jitter. So the client's clock vouched for the node's, and a view said 15 ms though it lacked a change from 17 ms before the request.

Now the fall is added to the age of every replica that was vouched for before the request came. That bounds the age as of the sending, and costs no round trip. On a jittery network, ages read up to 20 ms higher, and a bound that tight makes a fetch.
That seed had already stopped failing by its schedule, so the proof is `a_peek_keeps_its_bound_after_a_hidden_pause_that_passes_for_jitter`, which had been marked.

## A pause that slow messages hide

In seed 103004704 a view's age was 36 ms too small. Its reader had stood still for 151 ms, and was then so busy that its followers' answers took 178 ms and a client's request 154 ms.
Each seemed to be on time, so both vouched for the clock. It is the second case above, with journeys that load has made long. The view still kept its bound as of the request's sending.

| Tried or weighed | Why not |
|---|---|
| A client whose clock has shown a fall vouches for nothing until the followers have answered | A story of that passes already, and here they had answered |
| Add the whole fall to the ages, and not only one of up to 20 ms | A lead also falls whenever a queue drains or a client has been idle, and one client could then make all of a node's replicas useless |
| Add what a check's round trip took beyond the usual | Ages would rise with load, and the fetches would add to that load |
| Go by a jump of the node's wall clock | Only the simulator's is sure to jump. A guest's stands still with its other clock |

`a_slow_request_hides_no_pause` is marked for this.

## Two followers that can tell

At first it took two followers to show a pause, so that one bad clock deposes no one. If one follower had stood still too, it and a second confirmed the next step, though the second had shown the loss, or had restarted ([bug 395](395-old-replica-during-a-split.md)).

Now a follower that has shown a loss, restarted or been away is *unsure*. It confirms nothing until two others have confirmed a later step, which the owner asks them for at once. If there are no such two, the owner steps down after the 400 ms that it waits for a quorum.
So every step is confirmed by two followers that would have seen a pause, and one of them may have stood still.

| Tried or weighed | Why not |
|---|---|
| One follower's word drops the node's trust in its replicas | Five events were still old, and one fast clock makes every node that it follows keep fetching |
| One follower's word deposes the owner | One fast clock deposes every owner that it follows, again and again |
| The same, but once in a long while | A second pause in that while is missed |

## Links that were idle

An idle link sends nothing, so its next packet echoes a stamp from before the pause, and the time since then on the peer's clock. `Link::handle_packet` added the two, got a time in its own future, and took the present instead.
The frame then seemed to have taken no time. The allowance for drift hides that only after 32 times the pause. One seed in 10,000 failed `contract` so, and no wrong answer is known to have followed.

Now a packet from the future gives no time, as on a link that has just opened. That alone would miss a sum that is ahead by less than the journey.
So the station remembers when any link last showed that, and an echo of 500 ms or more from before then gives no time either. Younger echoes are spared, so that one peer's fast clock leaves the busy links their times.

To count at most 500 ms of an echo's age was weighed. Every idle link's first frame would then seem late, which nodes take for congestion.
A station that hears nothing after its pause until such a packet can still give it a time that is too late, by less than its journey.

## Rejected

Followers cannot refuse a late entry: they cannot tell a stopped clock from a slow network, and its owner could still commit it in a later term.
An owner cannot vouch only for its last confirmed step, since the age of that step is measured on the same clock.

A client's clock can show a pause that two frozen followers hide, and its reads could then be fetched anew. But that needs a lower bound on the client's earlier journeys, which no one-way message gives. Jitter under load would pass for a pause, and each false alarm would fetch again all that the client reads.

The first draft of the ties asked for a reading by way of the map, and panicked when a stream named a shard that the map did not have yet. `replica/tests.rs` has that case.

## Tests

`crates/sim/tests/stories/hidden_pause.rs`, which has two marked tests: a slow request, and two followers that stand still with their owner. `crates/grid/tests/grid/hidden_pause.rs` has the idle links. A third of the simulator's storms also stop clocks, and `age` judges them with only the allowances above.

An independent review paused real nodes and switches 40 times under reads and writes, with the first and third rows in place. No read was old, and no clock was blamed. It could not stop a real clock.

## Independent review

A sweep of seeds found [bug 323](323-restarted-followers-miss-a-hidden-pause.md), and a review of its fix found [bug 324](324-a-returning-follower-misses-a-hidden-pause.md). A reading of the ties, the held entries and the client's clock found no other way past the allowances above, and none to lose, reorder or strand an entry: a lost request for a check is made good by the next heartbeat.
900 stormy seeds with three to ten stopped clocks each showed no old read. One failed `contract`, whose allowance had run out while another fault still kept the frozen machine paused. It now counts from the machine's waking.
Eight real nodes at 40 ms, short of CPU, went through 21 pauses, kills, joins and cuts with every checker holding and no clock blamed. Bounds of 45 to 250 ms were all served, as by 62b93f0.

The two-follower rule was also run on real nodes with members down, restarting and slow: see [bug 395](395-old-replica-during-a-split.md).

## Cost

- A read at the owner, an event that changes nothing and a trade that the other side refuses take one more round trip, to the second nearest follower, with no disk.
- So does the entry of a turn that has read a replica, if it is for a watch, a timer, a call, a send, a handler's later turn or an HTTP request to the owner's own machine. The shard's later entries wait behind it.
  A client's request pays it too if it is the client's first to that node in a second or so.
- A peek over HTTP pays that round trip, and makes a fetch.
- A fetch with no tie takes two round trips: see [bug 175](175-hot-objects-time-out-when-far-apart.md).
- A node asks each shard that it subscribes to for a reading about once a second, and ages are up to about 25 ms higher. That was not measured on a large cluster.
- `scripts/measure world --rtt-ms 40 --rate 20000 --seconds 5 --nodes 8 --machines 4` gave a median of 93 ms and a worst p99 of 203 ms, with no error, in one run on six cores of a busy host.
- A script's write has up to three commits, and each can stand behind such an entry. `isolation` allowed nothing for that, and failed 4 of 400 seeds that were given one victim and links of 10 to 20 ms.
  It now adds the time for which the step's shards really held entries, up to a round trip for each commit, and fails any longer hold.
- An owner that holds entries when a snapshot is due makes that from its files, which takes a load of the shard.
- While one follower is down, a quick restart of a second ends the reign, 400 ms after the last confirmed step. So does a second's clock that is over 2.5% fast, each time that it shows.
- The wire has two more messages, and a clock in each batch, peek, view and watermark.
