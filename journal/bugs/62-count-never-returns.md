# Bug 62: `world.count` neither returned nor timed out

An object paid an avatar 40 ms away every 30 ms, and another of its handlers counted that avatar's coins. Each payment outdated the count, and each new run had a new timeout.
The claim that a draft gets after three setbacks covered only its object's own items.

That claim now covers the counted items, and lasts for twice as long as the draft has been recounting. Trades that it holds back drop their votes, or the count would wait for those.
Plain transfers pass all claims, so a count that has been made again for its whole timeout, and for 2 s and 12 runs at least, raises `timeout`. Without those two floors, calm seeds timed out.

A count after an effect is no draft. It must show its object's own trades, so beside the same stream each answer came too late, and it raised `timeout`, as under 62b93f0.
It now takes the same claim once three answers have been outrun (`give_count_precedence`, in `owner/claims/precedence.rs`). To claim from the start would stop the object's trades of that item
for as long as the other object is silent. A silent one gives no answers, so it earns no claim. Six cases failed without this.

The tests are `crates/cli/tests/bugs/counts-beside-trades.test.luau` and the story `a_count_that_transfers_keep_outdating_times_out`. The cost is that such trades wait for a few round trips, and 2 s at most.

An independent try ran one race that counts its partner and trades through slow links, crashes and cuts. Each gave what some serial order gives.

**Independent review.** Races in new styles, judged against every serial order under cuts and crashes, found nothing.

**Independent review.** On dbfd1579, at 40 ms and beside 50 payments a second, 96 of 96 counts after a write returned within 0.9 s, and none missed an acknowledged payment. 62b93f0 timed out 70. All 400 payments succeeded, as did 180 handlers that pay, write and count. The same held at 0 ms.
