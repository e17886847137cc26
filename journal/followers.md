# Sharers that follow each other

## The problem

The held-out mix found it: the stream `hit` had a p99 of 182 to 510 ms, against 44 to 53 at 7cc21189. Its handler reads two avatars, calls one, and may then append to a list.
A busy referee served one call for each round trip. There were two causes, and mending the first alone changed nothing.

1. Every run *may* change the list, so any two clashed, and the second waited before it called. That hit each handler that records its answer by anything but `+=`.
2. The whitelist took a vector for a value that could run code, so the proof failed whenever the code ahead handled a table with a vector in it. `check` has no live values, and named only the first cause.

## The options

| Option | Verdict |
|---|---|
| Let go for good if the handler has not used its object yet | Reasoned only. It has taken views, so an older view could overwrite a newer. |
| Let the later one call at once, and undo its last turn if that really clashes | Reasoned only. Receipts from many shards come in any order, so a hot object would replay most handlers. |
| Let the later one call at once, and give it its receipt when the earlier has ended | Built. Sharers with one target already ended in order, so this widens a rule that existed. |

The follower counts as later than the sharers before it, so its first turn must be unable to tell that they have not ended. It may not have used what they keep, and none of them may have a send
or a spawn ahead. If it has looked outside, none may have the clock or a loose count ahead. Otherwise it waits before its letter, as all did.

A letter's rank is now in its claim. A restore numbers handlers by their first runs, which is not the order of their letters.

**The cost:** a follower hears of its own timeout only when its leader has ended, and its letter has been sent by then. Before, it would have timed out with nothing done.

| 8 nodes on 4 machines, 80,000 a second; p99 in ms, one run each | `hit` | `buy`, for scale |
|---|---|---|
| With followers, and vectors still refused | 971, and 98 errors | 151 |
| With both | 139, and none | 110 |

The host was heavily loaded, so only the ratio means anything. On virtual time, with an event every 6 ms at one referee, the last waited 980 to 1,470 ms before, and 19 to 31 at 7cc21189. A variant with no vector ahead took 27 to 41 with followers.

A review found that the gate knew its sharers by their use of *some* of the object, which one that had read only `self.version` lacked. A holder then came in before it had ended, and failed with `conflict`. Every turn now has that use.

## The model

`crates/rule` got followers first, and the reader's guess. Each has planted mistakes that fail a case. The specification lets a sharer end in the middle of another's first turn, so it allows a follower an older time.
That mistake shows only against the stricter reading.

Seeds 0 to 6,999, with 9 million states, gave two counter-examples, and both stood without followers or guesses. In one the model did not run a turn again after its knock, as the code does, and so missed a withdrawn offer.
The other kept the rule, and had been drawn for the stricter reading though a callee's trade shows a passer.

| Still not modelled | Why |
|---|---|
| Questions to overdue shards; the retry before a refusal | Each only undoes a turn and runs it later, and the model tries every request at every step |

Lent causes and the fixes of bugs 800 and 802 [came later](model-of-the-rule.md#goods-replies-starts-and-questions).

## Following a sharer that sends

Ten events of "take the time or a view, write, send" took 512 ms, where 7cc21189 took 75. A look puts a sharer's sends in order, so any two clashed, and no one could follow a sharer with a send ahead.

| Option | Verdict |
|---|---|
| Let anyone follow | The model refuses it. A shop closes and sends that to its sign, a follower writes to the sign and opens, and the sign says closed for good. |
| Have the whitelist find the send's target | Not built. A target in the state, such as `self.state.log`, is not known ahead. |
| Follow if only sends and emits clash | Built, in the model first. The object then shows no order between the two, and the send lands late, as it would have without the look. |

The ten now take under 120 ms, and their sends keep their order (`sends-after-a-look.test.luau`). After a look, a spawn or a second reading of the clock still goes one at a time, and `check` says so.

## What a wait costs

Instructions in `Node::step` for each request, by callgrind on the `cost` example, with 1,000 avatars and no LTO. A count on a warm replica takes 16,700 with the client and the simulator.

| | Before | With footprints as sorted numbers, and declared letters in a queue |
|---|---|---|
| `toll`: read a price, write, count | 99,300 | 86,000 |
| `reward`: write and return | 56,100 | 55,500 |

The second column also has other changes of the same hour. The aim was half, and it was missed. The profile of a write is flat: two turns of Luau take 12,700, seven records 7,600,
the letter and its receipt about 7,000 on their way, and the gate 4,900. No record's own cost is over 2,300.

- **Numbering letters for each pair of shards** would gain little. One number already frees a channel's outcomes, and the record that ends a letter takes 730.
- **A smaller `Handler`** was not built. Keeping one takes 1,100, of which its alarm is 450. Its cache misses were not measured.
- **"Check, write, record"** keeps [its tail](waiting-handlers.md#what-stays-slow), which comes from one avatar's events and not from a clash.
