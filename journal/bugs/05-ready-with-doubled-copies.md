# Bug 05: replacing disks one machine at a time lost shards

## How it showed

Of four machines with two nodes each, one was down for over 30 s while its disk was replaced. It came back, every `/readyz` said 200, and
the next machine's disk was replaced. Up to 42 of 100 objects were never served again.

## Cause

A rebuild on three machines puts two copies of each shard on one. The returning nodes were listed for no shard, so they were ready at once,
before any copy had moved back.

## Fix

A node is not ready while the map counts it as down, or while a shard that has two copies on one machine is to get one on this node
(`is_doubled_without` in `directory/layout.rs`). Once the map names it, it is not ready until it votes there, as before.

That alone failed the test: the director added the returning node in place of some other member, and parted the two copies in a later step that
the returning node had no part in. Now one of a doubled pair leaves first. Later moves never double a shard again, since a member on the
newcomer's machine leaves before that.

The machines that hold the doubled copies stay ready. They serve well, and a load balancer would otherwise drop the whole cluster
while one machine returns. So the operator waits for the machine that was mended, as the manual says.

## Test

`a_mended_machine_is_ready_only_once_no_shard_has_two_copies_on_another` in `crates/sim/tests/stories/folders.rs` replaces all four in turn.

## Cost

A machine that was away for over 30 s is ready only when its copies are back. So is a new cluster of unequal machines, whose first map doubles some.

An independent review mended three of four unequal machines in turn on real processes, each after 36 s away. Every shard was on all four whenever the mended one was ready.

On real processes under keyed writes, all four machines' disks were replaced in turn, each after 36 s away. Each was ready after 11 to 13 s, and
all 41,424 acknowledged writes were there.

With the map's two causes of unreadiness taken out, the simulator's `upkeep` checker fails on seed 10006694. None of seeds 1 to 200 does.
