# Bug 11219: a killed `revert` leaves an object that it was making again without its stores

**Open.** Release 0.4.0 had it too. The seeded drill found it in two of its first three seeds.

**How it shows.** `revert --apply` makes a deleted object again, and is killed before it has written the backup's stores. The object then serves with the backup's fields as its `_init` left them, and with none of the backup's keys.
A second run leaves it, exits with 1, and names `--overwrite-newer`, which then mends it.

**Cause.** An object that needs several writes is closed by a `state_version` that no script fits. That would also keep its `_init` from running, so an object that is made again is open from the end of its `_init` until the next write.

**Why it is open.** Making the object with no script, filling it, and then giving it its script only moves the gap: the `_init` may then overwrite the backup's state just before the kill.
A cure needs the owner to close the object when its `_init` ends, which takes a stored flag.

**Test.** `a_revert_that_is_killed_while_it_makes_an_object_again_leaves_none_that_serves_a_part`, in `http/random_drill`, is marked as expected to fail. The drill kills only reverts of objects that exist.
