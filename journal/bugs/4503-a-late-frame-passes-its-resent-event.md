# Bug 4503: a late frame's event passed the resend of the one before it

**Fixed.** A tester of the clients found it, and 0.2.0 has it too. A frame had `buy` and then `use`, for one avatar. A proxy answered 502, and delivered the frame while the client's resend of `buy` waited for its trade. `use` ran first, and said "pay first".

**Cause.** The frame's `buy` only joined its resend, which stands in no lane. So nothing kept `use` back. [Bug 1505](1505-frames-events-change-places.md)'s page had guessed that this takes an overload.

**Fix.** Once a frame's event has joined a try that came in no frame, the owner turns away that frame's further events for that avatar and object (`front/frame_copies.rs`). Their keys stay free, and the client resends them in order. A request does not name its frame, but a gateway gives a frame's events consecutive numbers, so the bar ends at the first break in those.

At first the bar lasted 250 ms. That missed events that a stall had parted by more, and turned away those of the next frames. It also passed over the gateway's own second tries.

**What the first fix broke.** It did so after a join with any try. A tester of the fix put one keyed event in every frame, as for a held button, and 49 of that avatar's 50 other events got `overloaded`. That part is taken back.

**Considered.** Barring the lane until the resend ends would stall later frames behind a handler that sleeps. Lanes are also a gateway's own, so marking the resend is not enough.

**Cost.** If a gateway sends two frames' events with no request between them, the second's can get `overloaded` too. The libraries resend them.

**Tests.** `a_late_frames_event_does_not_pass_the_resend_of_the_one_before_it` and `a_key_that_frames_repeat_turns_no_other_event_away`, in `crates/cli/tests/http/faithful.rs`. `a_late_frames_events_keep_their_order_though_a_stall_parts_them`, in `crates/sim/tests/stories/frame_copies.rs`, parts them by 300 ms, and `a_late_frame_turns_no_event_of_the_next_frame_away` is beside it.
