# Bug 89: every peek of a client waited for one paused node

**Fixed, but for the time that it takes to notice.** [The last section](#as-late-as-usual) describes today's rule.

## How it showed

With the client's home node paused, a peek took 302 ms, and a `get` of the same object 1 ms.

## Cause

A peek tried another node only after 300 ms of silence.

## Fix

It now asks a node of another machine too once it is two mean round trips late, or 20 ms if that is more. The first node to answer becomes the home.
The owner is not the second choice, since the clients of a hot object would all end up with it as their home.

## Tests

`no_peek_waits_for_a_paused_node_that_does_not_own_its_object` in `crates/sim/tests/stories/peeks.rs`.

## Cost

Peeks in the first moments of a pause still wait that long. A peek that is slow because its replica must be fetched may be asked twice.

**Independent review.** Seven nodes took 5,980 peeks among their client's writes, while nodes and machines were paused or crashed. Each held the last write, and none took over 23 ms.

## The case for calling the rest a limit

A client cannot learn that a node has stalled sooner than its answer is late. So a peek either waits that long once, or is always sent to two nodes, which doubles its work and its replicas. Peeks exist to spare work.

Promise 5 is about scripts, and the design lists the roles in which a server must not delay them. No script runs in a peek, and the node that a client chooses to call is not on that list: an HTTP caller needs its node too.
A caller who wants to need only the owner has `get`. The wait is 20 ms or two round trips, once for each stall, against a limit of 50 ms on the p99.

## Verdict

**Still a bug.** A model that had no part in the fix judged it by the written promises, and ran nothing.
Promise 5 says that a paused server delays *only* the scripts that need its objects. The delayed peek needs none of them, and the library chose that node, where the caller did not.
The promises' assumptions excuse an HTTP caller's node, and no other. The Rust client's page also promises that a dead machine "delays only the calls to its objects".

The harm is small, and the cure may cost more than it is worth. That ranks it last among the known issues, but does not keep the promise.

## As late as usual

The floor of 20 ms is gone. A client keeps the mean and the deviation of its peeks' times, as TCP does, and asks a second node after the mean and four deviations. That slack is 2 ms at least, and at most 20 ms or the mean.
So a peek whose home has stalled takes as long as a slow peek with no fault, and one more. `the_first_peek_after_its_home_has_paused_does_not_wait_for_it` passes unchanged, with its limit of 10 ms.

That is still a wait, which only asking two nodes every time would remove. A client's very first peek knows no usual time, and allows 20 ms. How many more peeks are now asked twice was not measured.
