# Bug 62: `world.count` neither returned nor timed out

**Partly fixed.** After an effect, such a count still raises `timeout` with no fault, as it did under 62b93f0.

An object paid an avatar 40 ms away every 30 ms, and another of its handlers counted that avatar's coins. Each payment outdated the count, and each new run had a new timeout.
The claim that a draft gets after three setbacks covered only its object's own items.

That claim now covers the counted items, and lasts for twice as long as the draft has been recounting. Trades that it holds back drop their votes, or the count would wait for those.
Plain transfers pass all claims, so a count that has been made again for its whole timeout, and for 2 s and 12 runs at least, raises `timeout`. Without those two floors, calm seeds timed out.
A count after an effect is no draft and gets no such claim. Beside the same stream it raises `timeout` on time, as it did before, which a marked test shows. Giving it a claim on
the counted item was not tried. Every handler that writes and then counts would then stop its object's trades of that item, for as long as the other object is silent.

The tests are `crates/cli/tests/bugs/62-count.test.luau` and the story `a_count_that_transfers_keep_outdating_times_out`. The cost is that such trades wait for a few round trips, and 2 s at most.

An independent try ran one race that counts its partner and trades through slow links, crashes and cuts. Each gave what some serial order gives.

**Independent review.** Races in new styles, judged against every serial order under cuts and crashes, found nothing.
