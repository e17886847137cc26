# Stored handlers that the check refuses

Version 0.3.0 made the [check of sleeps](check-of-sleeps.md) stricter, and let scripts that 0.2.0 had stored run on under a guard. The guard erred both ways.
It let wrong handlers give out one ticket twice or oversell ([2211](bugs/2211-an-error-is-no-test.md), [2212](bugs/2212-an-unchecked-sleeper-misses-an-edit.md)), and it ended right ones half-way ([4200](bugs/4200-an-unknown-test-stops-a-right-sleeper.md)).
Each right handler has a wrong twin that differs only in what its names mean, so no better guard exists.

| Option | Result |
|---|---|
| Stop every refused change | Tried for 2211. It ends right, paid handlers half-way. |
| Pass every test that a node cannot work out | Tried for 4200. The random shops sold four of a stock of two. |
| Hold the object through each refused sleep | Not built. A loop that waits for a rival would hang, and then end half-way. |
| Refuse the whole script | Not built. It stops handlers that are accepted, and those that never wait. |
| **Fail the handler at its first wait** | Nothing of a first turn stands if it fails, so nothing ends half-way. It stops right handlers too, until they say `hold`. |

The rule begins at `upgrade finish`, because that is where an operator can be told. The finish lists the scripts and stops. `--force` goes on, so that one absent creator cannot block an upgrade.
A restore goes into a new world, which has no finish, so it prints the same list.

- The list and the engine use one function. A trial that looked a handler up by its name missed handlers with computed names.
- Only scripts whose tables last one turn are walked, once for each load, and their creator is charged. Every other script has passed the same check at its deploy, so new worlds pay nothing.
- A loop that shortens its own list is not counted, though a deploy refuses it. In these scripts it goes through a copy, and is right.
- The command checks a page of 1,000 scripts in each request. The route checks all in one, which a large world would outlast.

**Limits.** The list has each script's current version, and not those to which it can be rolled back. A handler that has begun and then calls a barred one gets its error, as from any callee that fails.
The guard stays for handlers that began before the finish. Once no release's sleepers need it, `retest.rs`, `premises.rs` and most of `guard.rs` can go.
