# Bug 1512: a deploy refused a market that the release took, and `status` trusted an owner with no quorum

**Found by** CI, in the fixes of this release.

- The fault test could not deploy one of its markets. The check of sleeps had begun to walk calls to `self.id`, and counted the callee's changes as those of the calling branch of `world.all`. So a sibling could not send a note of what had been read before. Those changes now count only across sleeps and locks. Between branches they are not judged, as in 0.2.0.
- "with two nodes down, the shards that wait are named" showed a node as `up`. `status` believed an owner that had not yet noticed its followers' end. A shard with fewer than three nodes up now waits, whatever its owner says. A first try changed only one of the two places that trusted the owner, and mended nothing.

Both tests are unchanged. **Cost.** None against 0.2.0.
