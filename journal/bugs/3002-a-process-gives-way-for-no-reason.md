# Bug 3002: a process exited after twins that had ended, or began anew for a peer's clock

**Fixed.** The log's simulator showed both.

- A process exited at its second twin, however long ago the first was. The aimed faults had hidden that by restarting it. It now exits only when it is replaced three times, each within 2 s of the last, which shows that the other still runs.
- A peer that does not hear a node counts that node's clock on by its own. After a minute of a one-way cut and 2% of drift, the node took that for lost time, and gave up its proofs. Now only what an echo has gained since the last counts.

**Cost.** Two processes that both run take one more turn to settle which stays.

**Tests.** `a_process_goes_on_after_each_of_several_twins_that_have_ended` and `a_fast_clock_beyond_a_link_that_is_cut_one_way_sets_no_one_back` in `crates/log/tests/log/twins.rs`.
