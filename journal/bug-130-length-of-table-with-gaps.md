# Bug 130: `#` of a table with gaps can differ in a replay

**Open.**

**How it shows.** A table has gaps among its whole-number keys, and has also had a table, a function or a string as a key that was then removed. `#` of it can
give another border when the handler is replayed, and the handler ends with "took another path". `table.insert`, `unpack` and the like use the same
border. Such a table cannot be stored or sent, and only that script's own handlers suffer. Bugs 38 and 50 used this to toss a coin, and no longer gain by it.

**Cause.** Luau moves whole-number keys into a table's list part when its named part is full. Whether a removed key's place is free again depends on addresses,
and on when the collector ran. `#` looks only at the list part.

**What was considered.**

| Way | Why not |
|---|---|
| Rewrite `#` into a call, as loops are | The builtins and their fast calls take the border inside Luau. Stored bytecode would keep the fault |
| A border that depends only on the contents | It needs a fork of Luau, and changes `#{ 1, nil, 3 }` and `#` of a stored list with nulls for scripts that work today |
| That border only for tables with other keys | A rehash drops the removed keys, so the table no longer shows that it has had any |
| Refuse tables and functions as keys | That breaks documented programs, and removed strings do the same |

None was built. One way is left to try: a patch to Luau's `rehash` that first clears removed keys in place and never shrinks, so that the list part
changes only when the live keys fill the table. It needs a fork too. Keeping a list free of gaps avoids it.

**Test.** `the_length_of_a_table_with_gaps_is_the_same_in_a_replay` in `crates/script/tests/engine/unseen.rs`, marked as expected to fail.
