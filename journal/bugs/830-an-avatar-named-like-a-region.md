# Bug 830: a region's stream and listing mistake an avatar of the same name

**How it shows.** An avatar `south` is placed in the region `south`. That region's stream shows neither it nor its attachments to a token with regions, though reads, writes and events reach them.
And wherever the avatar is, the region's listing has their ids. It shows nothing more of them.

**Cause.** A client keeps a stream's parts by name, so the avatar gets none beside the region's. Listings share their pages among all askers.

**How rare.** A login token cannot take the name of a region that has frames or avatars.

**A fix** would key parts by name and kind, and leave avatars' ids out of a scoped token's pages.

**Tests.** The two marked ones in `crates/sim/tests/stories/namesakes.rs`.
