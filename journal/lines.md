# Who waits behind a paused handler

**Problem.** A turn that paused with changes made all of its client's later requests to the object wait. One game server
speaks for thousands of players, so one player whose avatar was on a lost shard stopped a door for all of them: a healthy
player's touch waited 304 ms behind one for a paused node, and timed out at 20 s behind twelve. A script's plain write timed out
behind its own sends (seeds 1959 and 9210288). The `isolation` checker had been loosened to excuse both.

| Option | Verdict |
|---|---|
| One line for each client and object, as in 76422ca | Breaks promise 5, as above |
| No lines | A player's "sit, stand" could end seated whenever the first read was cold |
| A line for each avatar, and one for each sender of sends | Chosen. Order matters where one person caused both events |
| Also one line for events with no avatar | A game server that names its players in `args` would still stop them all |

A burn or delete still heads a line for its whole client. Two lines that each held some of one avatar's events could let
them go in the wrong order, so a burn that begins to wait moves its client's avatar lines into its own.

**The checkers.** `isolation` has lost both excuses. `order` lets a client's request be passed only if some handler of its
object that can wait was under way at the time, and never by the same avatar's event. Two in three simulated events now have an avatar.
