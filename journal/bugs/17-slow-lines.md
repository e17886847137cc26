# Bug 17: on a slow line a rebuild drowned in its resends, and a large answer never arrived

**Fixed, down to a floor,** which is [a limit](#verdict).

## A rebuild

A node on an empty folder, behind 30 Mbit/s that lost nothing, had 10 of its 16 copies of a 20 MB world after 7 minutes and 1.6 GB.

**Cause.** Sixteen transfers each queued 1 MB. One that waited for 200 ms sent its window again, behind its own first copies, and after
1.5 s it started afresh.

**Fix.** In `log`'s `transfer.rs`. After a stall the sender asks where the receiver is, and only the answer to that question rewinds it. A
window starts at one chunk, grows by each chunk that is acknowledged within 200 ms, and shrinks by each that is not. Silence ends a transfer after 5 s.
The same rebuild now takes 7 s and 20 MB.

**A failed try.** The first version took any acknowledgement without progress for the answer. A stall asks many times, and a late answer to
an earlier stall then rewound each new chunk. Sixteen chunks every 200 ms are more than the line, so nothing arrived. Questions now have numbers.

## A large frame

`get` of an object of 450 KB over 4 Mbit/s timed out after 30 s, 55 connections and 15 MB.

**Cause.** Only a whole packet showed that a link lived, and a link was closed after a second without one. Meanwhile the channel put another copy of
the frame behind the first every 100 ms.

**Fix.** Any bytes of a packet count as life, and are answered (`grid`'s `link.rs`). A client's link takes no repeat of a large bundle
while the peer has yet to echo an earlier large packet (`router.rs`). A client's packet is forwarded until it is 5 s old, which is when
its channel gives up. The same `get` takes 1.8 s and 0.9 MB.

Cutting frames into bundles was considered and not needed. A client's frames still travel on both of its ways, so it gets half of its line, and
what it has asked for must cross that within 5 s.

## A backup

`backup` kept 4 MB of pages under way, and `restore` and `load` as much or more, so on a slow line every answer passed its deadline. They now share
a window (`cli`'s `everyday/window.rs`). It starts at 64 KiB, doubles while answers take under 400 ms, and halves when they take over a second.
At 5 Mbit/s, with the default timeouts, a world of 9 MB loads in 23 s, is backed up in 24 s, and is restored in 22 s.

**Tests.** `window::tests` in `cli`, `transfer::tests` in `log`, and `slow_lines.rs` in `grid`'s tests.

**Cost.** A snapshot takes four more round trips to reach its full window. If its sender dies half-way, another may have to wait 5 s to take its place,
and not 1.5 s. The log's wire has one more field.

**What remains.** An independent review found the floors. A `get` of 450 KB works down to 1 Mbit/s, and not at 0.5. A rebuild works at 10 Mbit/s, and
made no copy at 3: one chunk of each of sixteen transfers is then 3 s of the line, and a machine's frames are given up after 1 s. Such a machine could
not keep its leases under any load either. The manual's limits name both, and each has a test in `slow_lines.rs`. Removing them would take
deadlines that follow a line's progress, and those deadlines also bound the memory that a stalled peer can hold. That is left to try. It has not been built, since every frame of the grid passes those deadlines.

## Why the rest is a limit

Promise 5 wants timeouts and no hangs, and a sender cannot tell a line that crawls from one that is cut, except by a deadline. Every deadline is a floor on the line's rate, and longer ones only move it.

The machines' floor follows from promise 3. A lease and a replica's bound are 250 ms, and one state of 64 KiB takes 175 ms at 3 Mbit/s. A member on such a line would be sick by the rule for sick machines, and could own nothing even if its rebuild ended.
The clients' floor does not follow from a promise. It is the price of bounding what a switch keeps for a client that does not read. An answer must be over 300 KB to meet it at 1 Mbit/s.
Below either floor the caller gets `timeout`, and nothing is lost. The manual's limits state both.

## Verdict

**A limit.** A model that had no part in the fix judged it by the written promises, and ran nothing. None names a rate, or says that a call succeeds on any line.
Below a floor a line acts as a cut one, for which promise 5 asks for timeouts and no hangs. The client gets `timeout`, which promise 1 allows. A member that has not caught up does not vote, so nothing saved is at risk.
The nearest case is that a shard serves while three members "can reach each other". That can only mean within their leases, and the limits give the rate.

The machines' floor is not wholly forced, as argued above: sixteen transfers at once set it, and fewer would lower it. That would be an improvement, and no promise calls for it.

It has left the known issues. Its two tests now assert the floors, with the same loads.
