# Bug 11402: Python resent a frame's event with other arguments

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/python-resends-a-frames-event-with-other-args`).

**How it showed.** The next tick changed an event's `args`. The resend got a final `invalid`, though the event had applied.

**Cause.** The resend encoded the caller's objects again.

**Fix.** `frames.copy_of` copies each event's arguments and offer when `frame` is called.

**Test.** `test_a_frames_event_is_resent_as_it_was_first_given`.

**Cost.** One more decoding of each event.
