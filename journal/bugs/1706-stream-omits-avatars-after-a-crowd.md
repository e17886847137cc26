# Bug 1706: an avatar that found a stream full is left out after the crowd has gone

**Found by** a tester of presence.

A region's 10,001st avatar is still missing from an open stream when 2,000 others have left. No `missed` comes. A new stream shows it.

**Cause.** `add_avatar` in the client's `session/streams.rs` forgets an avatar for which it has no room, and only a new round lists the roster again.

**Fix.** The owner sends the roster again when it has shrunk to what a stream can hold. That mends older clients too. While over 10,000 are placed, a stream can still show fewer than it has room for.

**Test.** `an_avatar_that_found_a_stream_full_is_shown_once_there_is_room` in `stories/true_streams.rs`.

**Cost.** A list of 10,000 ids for each stream, each time that the crowd falls to that number.
