# Bug 1505: one avatar's events in a frame changed places

**Found by** testers of the clients: plates were released before they were pressed, and a keypad got `1754230869`.

**Cause.** The gateway sent each second try when its future was polled, which past 30 futures is not in order. TypeScript resent all events side by side. Both clients also resent an event that had been turned away after its avatar's next had applied.

**Fix.** The gateway gathers the first tries, and sends the second ones from a plain loop. The clients resend in order, under one deadline, and leave a refused event refused once a later one has been taken.

**Tests.** `a_frames_events_keep_their_order_through_an_outage`, Python's `Frames`, and TypeScript's "a frame's events are resent in order".

**Cost.** TypeScript's resends to one object take a round trip each.

**Left.** If the owner turns one event away, takes the next, and the frame's whole answer is then lost, the client cannot know, and its resend lands late. That was only read, and needs an order that the owner keeps.
