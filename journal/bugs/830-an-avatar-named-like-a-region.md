# Bug 830: a region's stream and listing mistake an avatar of the same name

**How it shows.** An avatar `south` is placed in the region `south`. That region's stream shows neither it nor its attachments to a token with regions, though reads, writes and events reach them.
And wherever the avatar is, the region's listing has their ids. It shows nothing more of them.

**Cause.** A client keeps a stream's parts by name, so the avatar gets none beside the region's. Listings share their pages among all askers.

**How rare.** A login token cannot take the name of a region that has frames or avatars.

**The fix.** The avatar is in the region's own shard, so the region's part shows it while it is placed there. A scoped token's pages leave its ids out.
A second part of the same name was the first plan. But `synced` and `missed` name only a region, so the avatar's `synced` would have passed for the region's. So this one avatar gets no `synced` of its own, and its emits are shown from its `spawn` on.

**Tests.** The last three in `crates/sim/tests/stories/namesakes.rs`.
