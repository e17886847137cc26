# Bug 562: a follower of over 64 MiB of objects never caught up

Found by an independent tester.

**How it showed.** A Rust client followed 50,000 idle objects of 2 KB over a line of 200 Mbit/s. After a minute it had 7,314 views and 367,630 `Missed`, and its writes took five times as long.
Over HTTP, one creator's watches of 120 MB froze another's stream, since a gateway has one session.

**Cause.** The client asked for all its first views at once, and the owner sent them at its own pace. The switch resets a client that is 64 MiB behind. The client then asked for all again, in the same order.

**Fix.** A session asks for about 16 MiB of first views at a time, shared between shards by their numbers of follows (`session/follows.rs`). It goes by each object's last size, or else by the latest view's.
With no view seen it still asks for all, so a small follower takes no extra round trip.

A fixed window of some hundred objects would have made 100,000 small follows take half a minute at 40 ms, after each failover. The first try had only the guess from the latest view, and never ended if small objects came before large ones.
So each reset that loses first views now raises the least guess fourfold, until the client has caught up.
At first that held only for objects of unknown size. An independent tester then showed the loop for objects that had grown since their first views, so it holds for all.

**Tests.** `a_follower_of_more_than_its_line_holds_gets_every_view` and the next in `crates/client/tests/session/reads.rs`. Each fails without its fix. On real processes, the first case then had all its views within 10 s, and the second within 20 s.

**Cost.** A round trip for each 16 MiB of first views. A large follower can still be reset a few times at its start, with `Missed`. The other creator's stream then waits its turn on the slow line, 15 s in that run, which is a case of [bug 355](355-large-values-take-the-cores.md). No format changed.

**Independent review.** Real processes showed two faults in the first fix. Objects that grew after their first view kept their old size as the guess, so after a failover the resets went on for 50 s in 2 runs of 3. With the least guess applied to them too, 2 runs of 2 caught up within 20 s.
And a split left moved objects in their old shard's window, so later follows there never started. That hit 8 of 77 clients, against none of 77 before the fix, and none of 77 that took them out of it. Removing and adding 95,021 follows under kills, pauses and joins left all 3,000 last views right.
