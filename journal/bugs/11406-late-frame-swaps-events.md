# Bug 11406: a late frame swapped an avatar's events

**Fixed.** 0.4.0 has it. A tester found it (`admitted-8/late-frame-swaps-an-avatars-events`).

**How it showed.** A frame arrived after its client had settled its keys. Its first event was turned away, its second applied, and the first's resend came last: a keypad got 21 for 12.

**Cause.** `POST /keys` closed only keys that came before a taken one, and left no trace of the rest.

**Fix.** It also logs, beside each later key, which key must have its outcome first. An event of a frame or a batch is turned away until then. The note is an ordinary entry of the key table, so no format changes. Barring frames from those keys outright would also have barred a resend in a batch, for good.

**Test.** `a_frame_that_comes_after_its_keys_were_settled_runs_no_event_ahead_of_one_that_was_turned_away`.

**Cost.** One more look at the key table for each keyed event of a frame, and a key for two minutes for each settled event.
