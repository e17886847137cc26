# Mending, reverting and erasing

**Problem.** After a bad `_upgrade`, a rollback left every shop answering `conflict`, and their old data was only in a backup that nothing could read into a live world.
No route wrote a store, `mint` refused unique items, and a deleted player's name could be taken by another, who then read her mail.

## One write, and commands on top of it

| Option | Verdict |
|---|---|
| Restore single objects on the node, from a backup's records | Not built. It would bring back items that have been sold on, and handlers whose partners have moved on. |
| **More parts for the plain write** | It already applies once, waits for holders and takes `if_version`. `revert` and `erase` are then only clients, and a mistake in them cannot make or lose an item. |

Every check comes before the first effect, so a write that fails in one part changes nothing. Its keys join its footprint, so it waits only for a handler that uses the same keys.

A change of `state_version` raises the object's version. Otherwise a second `revert` under an old `if_version` would not notice the first.
An `_upgrade` that is planned and has not begun does not count as an unfinished start. A rolled-back object always has one, and is just what the write must mend. Its next try is brought forward, so the object opens at once.

A node of 0.3.0 cannot decode the new request, and would drop the batch that it came in. So its sender checks the world's format first. A gateway asks its node, since a session's own map can be older than the finish.

## Erasing

Deleting the avatar and making it again would have needed nothing new. But its name would be free for a moment, or for good if the command died between the two, and a sale that owed it coins would fail.
So the write has one more part, which removes the script. It has no route of its own.

The name goes into the archive's list before the first change. A command that is killed half-way then leaves a restore erasing too much, and never too little.
A name that neither the world nor the backup has is refused, since a slip of the keyboard would otherwise take that name for good.

Erasure uses ordinary requests, and a closed cluster takes none. So a restore [leaves the players' data out](bugs/8700-a-restore-serves-an-erased-player.md), and erases the rest once the world has opened.

`--mentions` counts a dot as part of a name only if a letter or a digit lies past it. Names may have dots, and so may the end of a sentence in a letter.

With the keys left out of the write's footprint, as a planted mistake, the story of the waiting handler fails.
