# What waits after a failover

**Problem.** On 64 machines at 70% of their peak, 17 of 28 faults broke the goal that no request fails or waits over 700 ms
([returning-machine.md](returning-machine.md#three-runs-of-each-fault)). The election itself takes about 340 ms. The logs, and a
trial build that timed each load, showed where the rest went. [Performance](../docs/performance.md) has the result.

| Cause | Evidence | Change |
|---|---|---|
| The partner that heard the machine last won most shards | Where it won, it did so after 435 to 506 ms of silence, against 335 to 375, and had yet to load the shard | The first in line gets the missing entries (`540bd48`) |
| One node got all four shards of another | On machines of six nodes. Reigns began after 320 to 385 ms, and requests still waited 676 to 864 | Heirs are dealt for each node (`5bbf36c`) |
| One client's oldest request stood behind another's newest | Plain writes waited as long as trades | The backlog is sorted by deadline (`d304954`) |
| Queues refused the moment that a reign was 400 ms old | Each spell of refusals began 400 ms after a takeover, and lasted 0.1 s | [A backlog may pass](overload.md#waiting-before-refusing) |
| A rolling restart outran the shards' return | A node was ready after 1 s, and had its shards after 5. The fourth machine in the row was heir to the three before it. One of its nodes fell 204 ms behind, and 8,154 requests failed | `/readyz` waits for them (`5bedd28`) |

With the first three, five faults on 16 machines of eight nodes made requests wait 528 to 647 ms. Each partner took 10 or 11 shards after each of three cuts.
The changes were not measured one by one on machines. The first and third each have a test that fails without them.

## The longest log

| Option | Verdict |
|---|---|
| The winner hands the shard on (`22f84d8`) | Tried before. It costs a second election, and one partner still took 31 of 37. |
| A voter sends its entries when it refuses a trial | Not built. It adds a round trip and a sync to the failover. |
| **The first in line asks when it begins to load, 140 ms before it stands** | Chosen. It costs no time. |

Only the owner of a term may add to logs in that term, and this keeps to it. Entries pass only between members in the owner's term, from a log that
ends in that term, and only onto the end of a log that matches. The owner could have sent just that append. It carries no commit index and no stamp.

Entries were half of it. The member that heard the owner last also keeps its promise longest, and ignored the first trial. The next try came after the
second in line had stood. A voter now keeps such a trial, and answers when its promise ends.

## The order of the backlog

Requests carry the time that they have left, and not their age. Sorting by that needs nothing new on the wire, and serves first those who would time out.
A session's later request never passes its earlier one, whatever their deadlines. Inserting each in its place would be quadratic with thousands of clients,
so a long queue is sorted every 10 ms, in a reign's first 400.

**The sort broke a client's order twice.** Other code took the head of a queue for its oldest work, or for where work is put back. A seed found one case (`ff4bbad`), and the
other was mended beside it (`031e691`). The 300 seeds that were run before it landed had shown neither.

## Rolling restarts

| Option | Verdict |
|---|---|
| A stopping node picks the successor with the fewest shards | Not built. On paper the worst node keeps 7 shards and not 8, where its share is 4. |
| Shards return at once after a clean stop | Not built. A build that crashes just after its start would then cost a failover. |
| **`/readyz` waits for the shards, 10 s at most** | Chosen. Whatever restarts a fleet already waits for it. A machine now takes about 5 s, and not 1. |

The printed `ready` and the metric do not wait. The fault harness goes by the metric, so it still strikes during a return.

## Not shown

No more machines could be had after the one fleet of 64. So each fault ran once or twice there and not three times, and the rolling restart has not run with the later `/readyz`.
On one-core machines a backlog can need over half a second, and its queue then refuses, though it is shrinking.
