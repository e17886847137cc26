# Bug 374: a stream of logs did not say that a node had stopped answering

Found by an independent review of the fix of bug 372.

## How it showed

`logs --follow` ran through ten kills and pauses. It lacked 7 of 1,111 lines, and said nothing. Without `--follow`, the command names the nodes that do not answer.

## Cause

A node's lines are only in its memory, and a stream fetches them four times a second. It dropped each answer's list of silent nodes.

## Fix

The stream sends `unreachable` with that list whenever a node joins it, and the command prints it. A node may be back before any fetch has failed, so it also answers a cursor from before its start with a gap, and the stream sends `missed`.

## Tests

`a_stream_of_logs_names_a_node_whose_lines_it_cannot_get` and `a_stream_of_logs_says_that_a_restart_may_have_lost_lines` in `crates/cli/tests/http/watching.rs`.

## Cost

One more kind of event on that stream. Every restart gives `missed`, also if no line was lost.

## Independent review

By reading, a node is named again after a fetch that fails as a whole, and the command passes over events that it does not know. No fault was found.

On real processes, a quick restart of another node gave the warning 3 times of 3. **A quick restart of the node that serves the stream was still silent in 7c7f3a84**: `logs --follow` lost 6 to 24 lines, 3 times of 3. The command reconnects with a time and no cursor, so no node checks for a gap.
