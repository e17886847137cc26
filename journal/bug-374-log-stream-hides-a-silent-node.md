# Bug 374: a stream of logs did not say that a node had stopped answering

## How it showed

`logs --follow` ran through ten kills and pauses. It lacked 7 of 1,111 lines, and said nothing. Without `--follow`, the command names the nodes that do not answer.

## Cause

A node's lines are only in its memory, and a stream fetches them four times a second. It dropped each answer's list of silent nodes.

## Fix

The stream sends `unreachable` with that list whenever a node joins it, and the command prints it. A node that is back before any fetch has failed goes unnoticed.

## Tests

`a_stream_of_logs_names_a_node_whose_lines_it_cannot_get` in `crates/cli/tests/http/watching.rs`.

## Cost

One more kind of event on that stream.

## Independent review

By reading, a node is named again after a fetch that fails as a whole, and the command passes over events that it does not know. No fault was found.
