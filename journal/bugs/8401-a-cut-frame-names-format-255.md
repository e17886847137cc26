# Bug 8401: a damaged frame could stop a node

**How it showed.** The story that feeds a node 20,000 damaged frames left it stopped, with "the world is in format 255".

**Cause.** A frame ends with its format and that byte's complement, so that damage does not pass for a newer format. But 255 and 0 are complements, and are common inside messages, so a frame that was cut short could end with them. TLS keeps such a frame from arriving, so only a bug in a peer could have sent one.

**Fix.** No format is 255, and such a frame is refused like any other that does not decode.

**Test.** `a_peer_frame_that_does_not_decode_is_refused`, which failed without the fix.
