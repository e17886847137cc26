# Bug 71: a stream on a cut-off node looked alive, and never changed

## How it showed

With its node's switch dead, a stream sent one `missed` and then its comment every second. The Python client still had the old view after 45 s.

## Cause

Comments were sent whatever the node could reach, and readers move only after silence.

## Fix

While it has streams, a gateway asks up to nine nodes of other machines each second (`reach.rs`). After three rounds in which at most a third
answer, it ends its streams and refuses new ones.

Ending a stream whenever one of its objects is out of reach was rejected. One dead shard would then break every stream that names it, on every node.

## Tests

`a_cut_off_node_ends_its_streams_and_takes_none_until_it_is_back` in `crates/cli/tests/http/cut_off.rs`.

## Cost

Up to nine small questions a second from each node that has a stream. A node that still reaches over a third of the others keeps its streams, and
says only `missed` for an object that it cannot reach.

An independent review paused one other node, and then all four. Streams went on, and then ended, and new ones opened after the pause.
