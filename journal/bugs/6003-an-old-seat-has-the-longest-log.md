# Bug 6003: a shard with two bad disks can stall in mid-change

**Open.** Nothing is lost. It has no marked test, and shows on 0.3.0's log too.

```sh
SEEDS=7300432..7300433 cargo test -p lanternfall-log random_faults_among_five_with_two_bad_disks
```

**How it shows.** Among four voters, one member has an empty disk. A second is being seated anew after it lost its disk, and then comes back on its earlier disk, with its old seat. An owner is elected, logs a change of members, and is deposed before that commits. No one is elected again, and `status` names no node to start.

**Cause, from the trace only.** The two sound members take two seats for lost, and stand for a rescue. The member in the old seat has the longest log, so it refuses them. It takes only one seat for lost, so its own campaign is no rescue, and their two votes do not elect it.

Seed 7300294 of `random_faults_with_two_bad_disks_lose_nothing_and_heal` fails on 0.3.0's log too. There three emptied founders still expect a shard that has moved away from them, and that serves. That was not traced.
