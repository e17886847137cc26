# Bug 1311: a refused write ended the retries of a send, and a failing `_missed` was tried with no pause

**Fixed.** Testers of handlers and of the known bugs found them.

**The refused write.** A send that lost a race for `if_version` was listed after one try. Any posted letter counted as an effect, since later sends may have passed meanwhile.
The owner now notes the last handler to leave each lane. If that is the failed one, it is tried again. Otherwise it would land out of order, so it is still listed, as it is after a failover, unless it holds its object.

**`_missed`.** It ran over 140,000 times in a second, because its listener was already queued for the next emit. It now waits for the next news of its topic, 2 s at most, and its success clears its entry.

**Tests.** `retries-keep-their-place.test.luau` and `listens-and-sensors-set-anew.test.luau`.

**Cost.** One entry in a map for each send or timer that waits after its first turn.

The simulator's market declined calls with `refused`, so seed 1193 then retried a send for ever. It now declines sends and timers with the lasting code that their own lines raise.
