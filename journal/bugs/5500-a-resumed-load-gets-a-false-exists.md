# Bug 5500: a load that was resumed through a node of 0.2.0 got a false `exists`

**Fixed.** A tester of [bug 4502](4502-a-refused-load-applies-late.md)'s fix found it, during a rolling upgrade. A new node made an object in a load's second round. The load went on through an old node, which answered `exists` for that object.

**Cause.** That fix. A node of 0.2.0 knows only the first round's key. It freed that one of its refusal and tried the line afresh, so it never saw the second round's outcome.

**Fix.** Until the upgrade is finished, a new node takes a later round as a load with none, as an old one does (`gateway/src/bulk.rs`). Each line then has only its first key, which the rounds after the finish also begin with.

**Cost.** Until the finish, a late copy of a second or later round can still make its objects, as in 0.2.0. One of the first round cannot, at a new node.

**Test.** `a_load_that_is_resumed_before_the_finish_is_counted_by_a_node_that_knows_no_rounds`, in `crates/cli/tests/upgrade`. The tester's script, with real nodes of 0.2.0, passes too.
