# Bug 71: a stream on a cut-off node looked alive, and never changed

## How it showed

With its node's switch dead, a stream sent one `missed` and then its comment every second. The Python client still had the old view after 45 s.

## Cause

Comments were sent whatever the node could reach, and readers move only after silence.

## Fix

While it has streams, a gateway asks up to nine nodes of other machines each second (`reach.rs`). After three rounds in which at most a third
answer, it ends its streams and refuses new ones.

A node that reaches more than that keeps its streams. It used to say `missed` once for an object out of reach, or nothing if the owner was only
silent. Now a client repeats it every 3 s while no owner answers, for its own follows too (`session/lane.rs`).

Ending a stream whenever one of its objects is out of reach was rejected. One dead shard would then break every stream that names it, on every node.

## Tests

`a_cut_off_node_ends_its_streams_and_takes_none_until_it_is_back` in `crates/cli/tests/http/cut_off.rs`, and
`a_follower_is_told_for_as_long_as_no_owner_answers_it` in `crates/sim/tests/stories/followers.rs`. `a_stream_keeps_saying_that_it_cannot_reach_an_owner`
in `crates/cli/tests/http/watching.rs` shows the same for a stream, on real processes.

## Cost

Up to nine small questions a second from each node that has a stream.

An independent review paused one other node, and then all four. Streams went on, and then ended, and new ones opened after the pause.
