# Bug 1504: a stream that moved to a lagging node repeated emits

**Found by** a tester of the clients, who heard 1, 2, 3, `missed`, 1, 2, 3, 4.

**Cause.** A stream joins the node's shared follow wherever that has got to. Views had a floor from a fresh read, and emits had none.

**Fix.** A resumed stream, which says `missed` anyway, drops each emit that arrives before that read's answer. It first asks the owner a question in the follow's own session, since a slow read moves to another. Numbering emits would have changed the wire for released Rust clients.

**Test.** `a_stream_that_resumes_at_a_lagging_node_repeats_no_emit`. **Cost.** One more round trip for each object of a resumed stream.
