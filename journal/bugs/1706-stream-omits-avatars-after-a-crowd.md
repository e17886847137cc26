# Bug 1706: an avatar that found a stream full is left out after the crowd has gone

**Open.** Found by a tester of presence.

A region's 10,001st avatar is still missing from an open stream when 2,000 others have left. No `missed` comes. A new stream shows it.

**Cause.** `add_avatar` in the client's `session/streams.rs` forgets an avatar for which it has no room, and only a new round lists the roster again.

**Test.** `an_avatar_that_found_a_stream_full_is_shown_once_there_is_room` in `stories/true_streams.rs`, marked as expected to fail.
