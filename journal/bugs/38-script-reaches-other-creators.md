# Bug 38: a creator read and changed other creators' private state

**How it showed.** With only a creator's token, a script read `_secrets.pin` of another creator's stall on its node, and set
that stall's price to 0.

**Cause.** The engine lent an ended handler's small tables to the next handlers in the VM, whoever they belonged to. That is safe
only if no module variable can change, and the one check of that, at deploy, had two holes:

- It judged the functions that outlived the top-level code in the compiler's process. A node runs that code again, and `#` of
  a table with a gap can depend on addresses, so the node could be left with other functions.
- It found a function's module by name, and a bundle could have two modules of one name.

**Fix.** Either of the first two would do alone.

- `records.rs` keeps spare tables by creator. A replay, which has no creator, gets new ones.
- Each load on a node looks at the functions that it has left alive, and fails if one assigns to an outer variable. The check
  reads the stored bytecode, so it also holds for what releases deployed.
- Two modules of one name are refused, at deploy and on nodes. They could also make the search for a first trade index past the
  end of the wrong module.

A VM for each creator was considered. It costs a library for every creator on every node, and would guard nothing more.

**Tests.** `sharing.rs` in `crates/script/tests/engine`, and `a_table_is_lent_again_only_to_the_same_creator` in `records.rs`.

**Cost.** A load reads its bytecode once more, and a change of creator costs two map operations. Not measured apart. A stored
script that used either hole no longer loads.

An independent review ran one script under two creators in 13 shapes that keep state between handlers, such as metatables, keys, buffers, iterators and
closures. Each was refused or shared nothing. It did not try the two original holes again.
