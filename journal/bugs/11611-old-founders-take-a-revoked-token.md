# Bug 11611: all four drained founders, started on old images, take a revoked token

**No cure is known inside the nodes.** Two testers showed it on real processes of 0.4.0. The four founders were drained, and a token was revoked. All four were then started on images from before the growth. They took the token, and acknowledged a write that the world never got. Three alone refuse.

**Why no rule covers it.** Those four have the disks, the map and the messages of a world that lost power when the images were made. That world must serve again. Their map names no later node, so they have no one to ask. It is a second world, made of four old disks of one shard, where the promises allow two.

| Weighed | Why not |
|---|---|
| A list expires by the wall clock | A world that was off for a weekend would refuse its operator too |
| Later nodes call on drained addresses for ever | It fails beyond any cut, and those addresses may be another world's by then |

A drained founder writes `drained-N` beside its credentials, which an image of the whole machine takes back too.

**Remedy.** Destroy the images of drained machines, or renew the certificates, so that clients refuse the old nodes.
