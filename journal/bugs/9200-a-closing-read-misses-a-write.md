# Bug 9200: a closing read can miss an earlier handler's write

**How it showed.** The guild's checker found no order of whole handlers in seed 9200112. Two handlers of one hall each changed its state, wrote to another object, and then read four objects fresh. The later one did not see the earlier one's write.

**Cause.** A hall lets go for a write that only reads follow, and reads of that write's target wait for its receipt. But `must_wait`, in `running/gate/ruling.rs`, excuses every handler that has let go itself. So its reads pass the letters of earlier handlers too.

**Test.** `a_closing_read_waits_for_an_earlier_handlers_write`, in `crates/sim/tests/stories/closing_views.rs`, needs no fault. It holds the first write back for 200 ms.
