# Fewer legs

**Problem.** A purchase and a remote write each crossed the network four times and waited for two commits. Together they are 4% of the
standard mix, and set its worst p99. A purchase also ran Luau twice, once up to its trade and once after it.

**Choice.** Three separate changes. The second was [taken out again](bugs/91-offer-holds-coins-for-failed-stall.md), with its file. None changes what is stored, and each falls back to the usual way.

| Change | In | Gains | Costs |
|---|---|---|---|
| A trade is begun before its handler runs (`da6a2f4`) | `script`: `bytecode/prelude.rs`; `owner/foresight.rs` | A tenth or more of a purchase's CPU | A second, small reader of bytecode |
| The client sends its offer beside the event (`4364e9e`) | `owner/offers.rs` | One leg | 7% more instructions for a purchase |
| The receiver of a last write or call answers the client (`3b489f1`) | `owner/shortcuts.rs` | One leg | One message |

## Measurements

One build (`0b4d7d4`) ran all of these. A change was switched off by rewriting the workload so that it does not qualify: a trade through a
local copy of `world`, an offer of one coin too many, and `return n or 0`. No answer was wrong.

**Latency,** p50 and p99 in ms, on five nodes. One run each; earlier runs, before the beat, had medians within 4 ms of these.

| Round trip | Stream | Before | Begun early | All three |
|---|---|---|---|---|
| 4 ms | `market`, 10,000 a second | 38, 51 | 38, 54 | 31, **80** |
| | The mix's trade, at 40,000 | 38, 49 | | 33, 46 |
| | The mix's write or call | 38, 50 | | 33, 46 |
| 40 ms | `market` | 179, 196 | 178, 199 | 141, 167 |
| | The mix's trade | 180, 210 | | 140, 171 |
| | The mix's write or call | 180, 205 | | 140, 170 |

**CPU,** for `market` at 100,000 a second on eight nodes, with no added delay. Other work shared the host's caches, and it shows.

| | Server µs a purchase | p50, ms | p99, ms |
|---|---|---|---|
| Before | 55.5 / 52.8 / 55.7 | 33 / 31 / 33 | 70 / 70 / 59 |
| Begun early | 37.6 / 47.7 / 47.2 | 25 / 29 / 30 | 40 / 54 / 69 |
| Offer beside | 63.4 / 56.1 / 63.8 | 38 / 31 / 41 | 98 / 81 / 101 |
| Both | 55.3 / 55.1 / 55.4 | 33 / 30 / 34 | 74 / 58 / 82 |
| Begun early, in a later set | 57.8 / 57.0 / 47.6 | 41 / 40 / 172 | 200 / 92 / 672 |
| Both, in that set. Its third runs met a stall, and had errors | 58.2 / 54.9 / 50.8 | 35 / 32 / 145 | 88 / 67 / - |

Callgrind on the simulator's `cost` example, which includes the client and the switches, is steady. Beginning early took a purchase from 89,100
instructions to 86,700, so most of its gain is probably in memory: no coroutine goes cold, and Luau's collector has less to mark. On a later commit,
offers took it from 89,300 to 95,500.

So on one machine that does nothing but sell, offers give back up to all that beginning early gains. We kept them because the mix is 1% purchases,
and its worst p99 is what limits a fleet. **None of this has been judged on separate machines.** If purchases for each core come to
matter more, invite offers only when a vote's round trip is long.

## Beginning a trade early

| Option | Verdict |
|---|---|
| Guess from the handler's last run | A prototype saved 19%. A wrong guess holds coins for nothing, and makes a handler wait for a buyer that it never asked |
| Prove at deploy that the handler trades first, and hold the whole offer | The amounts are usually in the state, and "sold out" is a branch before the trade. A hold of the whole offer can fail where the price would not |
| **Find at load which handlers may begin with a trade, and follow those few instructions for each event** | Chosen. It gives the exact terms, takes the same branches, and works for scripts that are already stored |

The handler then stands exactly as a draft that paused at that trade and was outdated. Its one real run decides everything, and gets the vote
only if it asks for the same trade. The first version cost 5,000 instructions and gained nothing, until sides that equal the offer were no
longer encoded and checked again. A handler that first counts items, or calls a helper, is not covered.

## The offer beside the event

The first design had the stall wait 30 ms for the vote, keep early votes for 50 ms, and let verdicts carry smaller amounts. We built none of
that. The offer is only an early copy of a `Prepare` that is still sent, so there is no timer and no new record.

| Danger | Rule |
|---|---|
| A copy of a vote crosses its abort, and the trade commits with no hold | The owner gives each session a range of numbers. One is used only if it is above all that were used or aborted there |
| A client offers one coin to the buyer's owner, and ten to the stall | The vote repeats the terms |
| Coins are held for a handler that does not trade | Clients send offers only when asked, which is after a trade that took one whole. One wasted hold stops that for 5 s. So does a backlog, whose votes come before their events |
| Coins are held for an owner that has failed | Offers go only if that owner was heard in the last 100 ms. That still widens the time in which a failure can catch a hold, from about one round trip |

Keyed requests and HTTP send no offers.

## The receiver answers

The handler must return straight after its call, which the next instruction of each of its frames shows. The danger is that the client hears first,
and its next event reads a replica from before the write. So the sender reads that receiver fresh until the letter closes, also after a failover. A letter
closes at its timeout and may still apply, so the client takes such an answer only for half of that time. Errors and tables go the usual way, as do
keyed requests and HTTP's.

A watch that began while the letter was open first only started from a fresh view. That view could still reach its handler after the client had
heard of the write, as seeds 7001144 and 7002747 of `b01265e` showed. Such a watch now waits until the letter closes.

## Planted bugs

A thousand seeds begin about 20,000 trades early, hold 2,200 offers, abort 450 votes that came before their events, and send 1,500 shortcuts.

| Bug | Caught by |
|---|---|
| An early trade takes no place among its avatar's events | `order`, in 12 of 100 seeds. In none, until it learned to place purchases |
| Its vote does not use up the offer | `offers`, in 11 of 100 |
| A hold on other terms counts | `transfers`, in 28 of 100 |
| An aborted number can still be used | `transfers`, in 1 of 2,000; and a story |
| The sender reads its replica while a shortcut is open | `readers`, in 5 of 600 |
| A new owner forgets that a letter may have had one | A story. Seeds were not tried |
| A run takes a trade that has no vote yet; or a trade is begun past its offer | Neither, in 100 seeds. A lone trade's turn only runs again once it has an answer, and the run checks the offer again |

## What is still missed

The goal is 100,000 trades a second for one stall, and equally for one buyer, at 40 ms. These are single runs on five nodes of a busy host.

| Case | Answered a second | Limit |
|---|---|---|
| One stall, before | 28,500 | Its owner's one thread. No function takes more than 4% of it but copying, which takes 11% for many callers |
| Begun early | 44,900; with a profiler, 40,300 and 30,300 | The same. Table look-ups come next |
| With offers too, before `0b4d7d4` | 38,300 | The same |
| Two buyers, and 10,000 stalls | 8,000, and a fifth timed out | By arithmetic: an object has room for 1,024 holds, each for about 200 ms |

One buyer would need 20,000 holds at once. They are a list that each `Prepare` sums and each entry copies, so first they need running totals and a
persistent map, which changes the snapshot.

**A read just after a trade** still waits for the release. A vote could carry the counts, but a read also returns a version, and the version that shows the
trade does not exist until the release. Answering with the older one would give one version two contents.
