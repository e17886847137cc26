# Bug 4503: a late frame's event passed the resend of the one before it

**Partly fixed.** A tester of the clients found it, and 0.2.0 has it too. A frame had `buy` and then `use`, for one avatar. A proxy answered 502, and delivered the frame while the client's resend of `buy` waited for its trade. `use` ran first, and said "pay first".

**Cause.** The frame's `buy` only joined its resend, which stands in no lane. So nothing kept `use` back. [Bug 1505](1505-frames-events-change-places.md)'s page had guessed that this takes an overload.

**Fix.** Once a frame's event has joined a try that came in no frame, the owner turns away that gateway's further frames' events for that avatar and object, for 250 ms (`front/frame_copies.rs`). Their keys stay free, and the client resends them in order.

**What the first fix broke.** It did so after a join with any try. A tester of the fix put one keyed event in every frame, as for a held button, and 49 of that avatar's 50 other events got `overloaded`. That part is taken back.

**Considered.** Barring the lane until the resend ends would stall later frames behind a handler that sleeps. Lanes are also a gateway's own, so marking the resend is not enough.

**Cost.** While frames repeat an event that is running as a request of its own, such an event in a new frame can get `overloaded` too. The libraries resend it. A request does not name its frame, so events of one frame that a stall parts by over 250 ms are not covered.

**Tests.** `a_late_frames_event_does_not_pass_the_resend_of_the_one_before_it` and `a_key_that_frames_repeat_turns_no_other_event_away`, in `crates/cli/tests/http/faithful.rs`. `a_late_frames_events_keep_their_order_though_a_stall_parts_them`, in `crates/sim/tests/stories/frame_copies.rs`, parts them by 300 ms, and is marked.
