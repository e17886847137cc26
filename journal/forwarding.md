# Followers tell the next party

**Not on main.** It was commit 70afe896, which is not in the history, so the trial's code was not kept. It gained what was hoped, but nothing showed that it was safe.

## The problem

A purchase waits for two commits, and so does a script's write. In each, the followers' word goes back to the owner before the owner tells the next party. A study of small machines estimated that skipping those two legs would take a quarter off the median.

## The options

| Option | Judgement |
|---|---|
| Send votes and letters before they are saved | The study's trial lost items in a handover |
| Each member sends the whole message, and the receiver counts copies | Not built. Every message would cross seven wires, and followers would have to keep it. |
| **The owner sends the message once, and followers send only how far they have synced** | Built, in about 480 lines |

The owner asks its followers, beside an entry, to tell certain nodes and clients when they have synced it. Once it has synced the entry itself, it *seals* the votes, letters, receipts and last answers that wait for it, and sends them.
A seal names the term, the index and the followers' boots that count. Two such followers' words open it, or else the owner's own word that the entry is saved. Nothing is sealed while members change, or during a backup's freeze.
A client's plain write is not sealed, since it waits for only one commit.

Others can then know of a change before its owner does. So watermarks and updates are dated at the oldest open seal, a fetch of a changed object waits for the seals, and a neighbour's read counts their age.

## Measured

Eight or sixteen nodes shared eight cores of a busy host, in builds without LTO. Each row is one pair of 5 s runs, against 6842495b, with the logs in memory. Waits are p50 and p99 in ms, before and after. No answer was wrong.

| Load a second | Purchase | Write or call | Answers for each core | Packets for each machine |
|---|---|---|---|---|
| The mix at 200,000, on four machines | 24, 33 to 19, 25 | 21, 30 to 15, 21 | 63,400 to 62,200 | 2,133 to 2,214 |
| The same, later | 26, 37 to 22, 35 | 22, 33 to 18, 30 | 58,400 to 53,600 | 2,112 to 2,145 |
| The mix at 40,000, with 4 ms between eight | 30, 34 to 21, 26 | 26, 30 to 17, 21 | 21,300 to 19,000 | 2,366 to 2,476 |
| The same with 40 ms | 139, 147 to 94, 98 | 117, 125 to 71, 76 | 17,600 to 18,600 | 2,301 to 2,449 |
| The mix at 30,000, on a grid of sixteen with 2 ms | 25, 34 to 20, 26 | 21, 28 to 16, 22 | 7,000 to 7,300 | 3,636 to 3,819 |
| 80,000 purchases, on four | 22, 37 to 16, 25 | | 27,900 to 30,900 | 1,498 to 1,600 |

So both medians fall by 14 to 39%, for 2 to 7% more packets and 18 to 60% more messages. Fresh reads then become the slowest stream, so the mix's worst p99 falls by only 5 to 25%.

The first build took only half as much off a purchase. It chose answers by `Reply::Spread`, which a trade with the event's own avatar does not give. Its runs say more about the cost. In nine pairs on eight nodes it served from 1% more to 17% fewer for each core, with a median of 6% fewer, and among 16 machines it sent 9% more packets.
Three of its first four runs of the mix, with logs on the shared disk, had a p99 of 100 ms or more, and one refused 6% of its requests. The old build's worst beside them was 79 ms. Streams that are never sealed were slow too, which fits stalls of that disk, but it was not traced.

## Why it has not landed

A thousand seeds pass on each build, with handovers, changes of members, five voters and backups. **But 400 also pass with the guards for ages and for the freeze taken out.** An owner nearly always hears of a commit as soon as the receiver does, so the seeds prove little.

It needs a fault that holds back only followers' acknowledgements while reads and cuts go on, and checkers that are seen to catch those two mistakes. The stories were not run: those that steer votes, letters or answers must first learn to look inside a seal.
Watermarks have since been rebuilt, so their backdating must be redone, and regions' streams and listeners have not been read for what they assume.
