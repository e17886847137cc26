# Bug 130: `#` of a table with gaps could differ in a replay

**Closed.** The rest has no cure, and the changelog states it as an upgrade step. A handler that a release began can still be ended in this way, by several such tables that got a table or a function as a key under that release. Found while fixing bugs 38 and 50.

**How it showed.** A table had gaps among its whole-number keys, and had also had a table, a function or a string as a key that was then removed. `#` of it could
give another border when the handler was replayed, and the handler ended with "took another path". `table.insert`, `unpack` and the like use the same
border. Bugs 38 and 50 used this to toss a coin.

**Cause.** Luau moves whole-number keys into a table's list part when its named part has no free node, and `#` looks only at the list part. Three things that a replay
cannot repeat decided that:

- A table or a function is hashed by its address, which decides whether a removed key's node is used again.
- The collector unlinks removed keys, so a string that was set again took its old node or a new one.
- `#` caches its last answer in the field that counts free nodes, and only once that is 0. So addresses mattered even with no key removed.

**Fix.** The build applies six small patches to Luau's VM (`crates/luau/patches.rs`). The collector leaves removed string keys alone, so such tables act as if it had never run.
A table that gets a key with an address is marked. Its named part is cleared in place until live keys fill it, and `#` caches nothing in it. All other tables grow as before.
A handler that a release suspended marks tables from its first turn under today's build, and a note says where that is. If its replay takes another path, it is tried up to 32 more times, each on other addresses.

`luau0-src` has no way to patch its sources, and does not say where they are. The build reads that from the compiler's dependency files, and compiles two files again.

| Other ways | Why not |
|---|---|
| Rewrite `#` into a call, as loops are | The builtins and their fast calls take the border inside Luau. Stored bytecode would keep the fault |
| A border that depends only on the contents | It changes `#{ 1, nil, 3 }` and `#` of a stored list with nulls for scripts that work today |
| Number tables and functions, and hash that | They have no room for a number, and builtins and a module's constants are shared between handlers |
| Note each doubtful border | A loop would fill the notes, and the trace takes borders that the live run does not |
| Refuse tables and functions as keys | That breaks documented programs, and removed strings did the same |

**Tests.** The last four in `crates/script/tests/engine/unseen.rs`. Two run 60 generated histories of a table with and without garbage between the steps. With no patches, 41 differed
when the keys were tables, and 3 when they were strings. Another checks that borders are still those of stock Luau.

**Cost.** A new version of Luau needs the patches checked, and the build fails if one no longer fits. `#` of a marked table is a binary search, and its named part does not shrink while it has
free nodes. A removed string key stays in memory until its node is used again or its table is freed. A marked table with gaps may give another border than it usually did. A release's handler that cannot be replayed is ended only after all those tries.

**Independent review.** It found nothing. `crates/script/tests/engine/tables.rs` checks the patched tables against a model, with and without collections, through clones,
sorts that remove keys, and `next` over removed ones. That was run on 1,500 seeds. For a release's handlers, the patches were read: only the collector's applies to their tables,
and it gives one of the runs that stock Luau could give. A handler's memory is counted as it is allocated, so the strings that stay are within its budget.

A second review had each real release suspend 60 handlers that had stored the borders of a table with gaps, through generated histories with numbers, strings and tables as keys.
All finished on the patched VM, from folders and from backups. In a run that went from 76422ca through 62b93f0 to main, one with tables as keys did not, from any of its four sources, which
suggests that 62b93f0 had ended it. The same can happen to such a handler on main, since its notes do not hold the addresses that decided its borders.

**What is left.** The documents of 62b93f0 allow such a program: a table with such keys "can be indexed", and `#` is stock Luau's.
`and_one_with_many_tosses` in `crates/script/tests/engine/releases.rs` is marked. The two tests before it show what the note and the further tries mend.

With those tries, notes of one, two and three doubtful lengths each replayed in 500 of 500 runs, and notes of four in 6. Addresses are not random, so that depends on which lengths were noted.

**No fix is left to try.** A release's notes hold neither the addresses nor the lengths, only a 32-bit fingerprint of each call and of each turn's writes. In the marked test, 900 lengths go into one call,
so the notes do not say which of them the handler had.

**Independent review.** The real 5364db3 and 62b93f0 each suspended 30 handlers that had stored the length of a table with gaps and a removed table key. All 60 finished on this build, through further such tables and one more restart.
