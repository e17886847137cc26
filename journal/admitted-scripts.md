# What was admitted about scripts

| Admitted | What was done |
|---|---|
| A memory error in Luau is not contained | None is known. Hostile scripts and generated handlers were run on a build with Luau's assertions, and none crashed. A crash now [costs one script](bugs/132-poison-spreads.md). An error that a script could exploit would still reach the whole node: containing that needs scripts in other processes, which was not tried |
| A stranger's colliding keys make a script fail with `limit` | It stands. Luau's flag `LuauSaltedInterningTable` salts only the VM's table of strings, and keys in a script's tables would still collide. The failure is visible, and costs a few milliseconds |
