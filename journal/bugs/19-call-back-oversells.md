# Bug 19: a check whose record was made by a call back oversold

A shop checked its stock and called a bank, which called back to lower it. With no fault, ten buyers got the one seat. A handler claimed only if a
search found that its own code would touch the object again, and no search of the caller can see a call back. Bugs 20 to 25 have the same root:
handlers ran together unless a clash was foreseen.

## The fix

What is not proved harmless waits.

1. Every turn is judged by what it really used, and a handler that waits claims all of that.
2. It also takes its object's gate, which one waiting handler has at a time, with its calls back. Handlers that end in one turn hold nothing, so
   no circle can form within an object.
3. A whitelist of instructions proves what a plain handler can still use. Those share the gate, and one that only returns lets go.
4. With a call open, 3 applies only if no call back can come. The callee's owner knows that, from a search of its handler for `world.call` and
   `world.write`. A caller that has only read allows the callee one turn, and starts again if it is turned away. Any other asks first, with its turn undone.
5. Objects that call each other can still form a circle. A tracer follows the calls, and one holder with nothing left to do lets go.

If the search in 4 or 5 is wrong, or a caller that could wait no longer has guessed wrong, or the callee is redeployed between the question and the call, the use that was not foreseen raises `conflict`.
The exception is a caller that has used nothing: it holds no claim, so such calls back run as handlers of their own.

An independent review wrote 83 more scripts, and judged each against every serial order under cuts and crashes. It also showed that a callee's gift to a caller
that has not counted its items lands as any transfer does. That is unchanged, and the manual now says so.

Claims that an earlier release logged count as sharing the gate, so they keep new holders out until they end.

## What did not work

| Try | Result |
|---|---|
| The gate for every "count, call, return" | Three objects in a ring got `conflict` after a debit. A failed callee held up its caller's calls to healthy ones. |
| Only a holder that is calling the waiter's sender lets go | Mends two objects, and not three. It remains for waits behind `_init` and locks, which a tracer does not follow. |
| Every call from a holder gives up early | An independent review lost a gift in a ring to a cut of 300 ms. A caller with nothing left to do cannot make up for that, so its call now waits. |
| A question holds no one back | An independent record showed a client's later events passing its "count, call, return", 1,123 times in 121,508. They now stand behind it. So that a failed callee delays them only 100 ms, the caller then goes by what its script's other callees of that name have said. If it has heard from none, it takes the gate, and those that then wait for its claim can be passed. |
| Only the whitelist lets a handler go early | A stall with reads under `pcall` after its record ran one at a time, and 60% of an independent load was refused. The search may now say that only reads are left, if the handler has not been told its own id. A read of its own object is then refused if that has changed. |
| Any call back may come to a holder that has let go | In seed 9400180 one took the gate with nothing used, and after a failover used what rivals had changed. It must now end in one turn. |
| A claim that blocks no one, and that a rival's change spoils (not built) | Of ten rivals that reserve, call, and are confirmed by a call back, nine would get `conflict` after their effects. |

## Tests

`calls-back-last-seat`, `calls-back-one-reward`, `races-in-many-styles` and `callees-and-leaves` in `crates/cli/tests/bugs`: the two cases, 83 races in varied styles and with crashes, 60 rings, and callees that are cut off. The `serial` check now allows
no `conflict` from a circle within an object and no answered call back outside its cause, and its search is complete. Four stories that expected such a `conflict` now
expect the serial result. A stretch with changes may take effect before its last calls back, as that of a holder which has let go does; its values must still fit one order. The simulator's check that a claim foresees no more code than lies ahead is gone with its subject. `side-by-side-shapes.test.luau` draws 50 handlers
from the shapes that the manual runs side by side, and bounds the simulated time of 16 rivals.

The generator draws the shapes of 19 to 26. Each was put back alone, and each seed below fails `serial` with its bug and passes without it. A change to the generator or to timing moves these seeds.

| Bug | Put back as | Seed | It shows as |
|---|---|---|---|
| 19 | An open call never takes the gate, and no late use is refused | 60 | No order fits a key |
| 20 | A handler that has used nothing holds no claim, though its script may destroy | 56 | A shop is destroyed in mid-stretch |
| 21 | An offer uses no items and takes no gate, and a gift joins no claim | 272 | No order fits a count of swords |
| 22 | The search for the code ahead stands in for the whitelist, and no late use is refused | 4 | No order fits the stock |
| 23 | A call back claims without the gate | 406 | No order fits the stock |
| 24 | Handlers that have used a key or an item share the gate | 13 | `conflict` after an effect |
| 25 | A call back's items are claimed only for its outermost caller | 1943 | A sword is handed back twice |
| 26 | A view of `self` is no look | 387 | A lost update |

Bug 25 first failed none of 10,000 seeds, and 23 failed only by its circles. Their markets now have callers that give up soon, and calls back that outlast them.
Of bug 26's seven holes only the first was put back. The generator gives each branch a field of its own, so the holes between branches rest on their Luau tests.

## Cost

20 rivals at 40 ms, in simulated milliseconds:

| Shape | Before | After |
|---|---|---|
| Check, trade, record; a door; a bare write or call; price, call, count; a key for each avatar; count or trade, then write | 62–102 | The same |
| Check, call, record | 821 | 821 |
| Count, call, return | 62 | 103 |
| Trade, call, return | 102 | 184 |
| Two calls; a call to a handler that sleeps | 63–103 | 104–143 |
| Price, call, count, with `pcall` | 82 | 821 |

Any handler that is not plain and has work left, and any caller of a handler that calls or writes, now runs one at a time with its object's other waiting handlers.
If it needs a failed node, they wait until its call times out. An avatar's later events wait while a call may still be turned away, and a client's for up to 100 ms while a question is open.

Claims have three new parts, and letters three marks among their callers' claims. An earlier release cannot read a log that has them.

**An independent try.** 73 more scripts were written without reading the fix's tests (`crates/cli/tests/bugs/serial-*.test.luau`). Each races three events through
eleven kinds of slow link, crash and cut, and must give what some order of them gives with no rivals. Release 62b93f0 fails 37 of them. Nine more form rings.
Two of those lost gold when a crash or a cut outlasted a waiting call's patience, which was then mended.
