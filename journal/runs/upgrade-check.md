# Opening the releases' worlds after a kill under load

The fixtures in `crates/cli/tests/fixtures` have no joiners and no load. So each of 5364db3, 76422ca and 62b93f0 also made a world on real processes.

| | |
|---|---|
| Cluster | Four founders and three joiners, which took 12 shards to 21. The threshold for snapshots was 512 KiB. |
| In each of six regions | Timers, a watch, a keyed purchase, letters for an object that is starting, and handlers that wait in a sleep, a lock or a call. From 76422ca on, also a store and `world.all`. In 62b93f0, also a failed send. |
| Besides | A live token and a revoked one, and a second version of a script |
| Load | 1,200 to 1,700 keyed transfers and events. Each event wrote 5 KB and sent a letter. |
| Fault | The release took a backup under that load. All nodes were killed as the last joiner's splits showed. |

Today's program opened the folders, was killed, and opened them again. It also restored each backup into a new cluster. Every request that had no answer was sent again
under its key, as were a fifth of the others.

All six came out whole. Each handler ended once with the right result, keys gave their first outcomes, and every count and balance matched the record.
The revoked token was refused at each node, and no file was set aside. Each release had left one region's letters stuck after a split, and those were delivered.

Two waits need a `pcall` to outlast such a run. A wait for a lock raises `timeout` after 30 s. A call that was unanswered in a backup of 5364db3 raises it too, as the manual of that release says.
