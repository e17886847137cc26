# Bug 1505: one avatar's events in a frame changed places

**Found by** testers of the clients: plates were released before they were pressed, and a keypad got `1754230869`.

**Cause.** The gateway sent each second try when its future was polled, which past 30 futures is not in order. TypeScript resent all events side by side. Both clients also resent an event that had been turned away after its avatar's next had applied.

**Fix.** The gateway gathers the first tries, and sends the second ones from a plain loop. The clients resend in order, under one deadline, and leave a refused event refused once a later one has been taken.

The first fix ordered too much, as a tester showed: Python had one line for a frame, and TypeScript one for an object, so one slow event used up the time of other avatars' events. Now each avatar has a line, as do each object's events with no avatar, and the lines go side by side.

**Tests.** `a_frames_events_keep_their_order_through_an_outage`, Python's `Frames`, and TypeScript's "a frame's events are resent in order" and "a frame's lines are resent side by side".

**Cost.** Each resend waits for the end of the one before it in its line. Different avatars' resends may change places. Python takes a thread for each line, up to 256.

**Left.** If the owner turns one event away, takes the next, and the frame's whole answer is then lost, the client cannot know, and its resend lands late. That was only read, and needs an order that the owner keeps.
