# Bug 1505: one avatar's events in a frame changed places

**Found by** testers of the clients: plates were released before they were pressed, and a keypad got `1754230869`.

**Cause.** The gateway sent each second try when its future was polled, which past 30 futures is not in order. TypeScript resent all events side by side. Both clients also resent an event that had been turned away after its avatar's next had applied.

**Fix.** The gateway gathers the first tries, and sends the second ones from a plain loop. The clients resend in order, under one deadline, and leave a refused event refused once a later one has been taken.

The first fix ordered too much, as a tester showed: Python had one line for a frame, and TypeScript one for an object, so one slow event used up the time of other avatars' events. Now each avatar has a line, as do each object's events with no avatar, and the lines go side by side.

**Tests.** `a_frames_events_keep_their_order_through_an_outage`, Python's `Frames`, and TypeScript's "a frame's events are resent in order" and "a frame's lines are resent side by side".

**Cost.** Each resend waits for the end of the one before it in its line. Different avatars' resends may change places. Python takes a thread for each line, up to 256.

**A lost answer.** If the owner turned one event away and took the next, and the frame's whole answer was lost, the resend landed late. Before it resends an event that has a later one of its avatar at that object, a client now asks which of their keys are taken (`POST /v1/objects/{id}/keys`). One that has been passed is not sent again. It gets `timeout`, since a copy of the frame may still be on its way. TypeScript's `frames.test.js` shows this for both clients. It costs one more request for each such avatar and object, and needs format 8.

An order that the owner keeps was considered. But an event can be turned away after its successor has begun, and a record of that in memory dies with the node that lost the answer.

**A late copy.** A key stays free after `overloaded`, so a copy of the frame could still apply an event that its client had called refused: the keypad got `1342`. The question now closes each free key that comes before a taken one, by logging a refusal for it. The clients ask it for a turned-away event too, and then simply resend all open events, so the owner alone decides which were passed. `frames.test.js` shows it.

That costs a commit, and such an event needs a new key to be tried afresh. Until an upgrade is finished it is resent, as in 0.2.0.

**Left.** If a frame arrives only while its client is already resending its events, and an overload then turns one away, that one lands after its successor. Both apply once, and both answers are true. This was only read. A way with no overload was [bug 4503](4503-a-late-frame-passes-its-resent-event.md).
