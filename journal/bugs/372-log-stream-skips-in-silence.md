# Bug 372: a stream of logs skipped lines in silence

## How it showed

A script printed 1,200 long lines while the node of a stream was paused. The stream then gave 615 and went on. `logs --follow` had a warning for this, but no node sent its event.

## Cause

A node keeps 1 MiB of each creator's lines. A cursor that pointed before the oldest got what was left.

## Fix

Each ring remembers the last line that it dropped. If that is past a stream's cursor, the stream sends `missed`. A stream that has caught up moves its cursor past lines that its filter
left out, so those do not count.

## Tests

`a_stream_of_logs_that_falls_behind_says_so` in `crates/cli/tests/http/watching.rs`.

## Cost

One flag in each answer between gateways. A filtered stream can hear `missed` when only its creator's other lines were dropped.

## Independent review

A stream for one object heard no `missed` while its creator's other object printed 1.9 MB. It did lose a killed node's last lines in silence, which is [bug 374](374-log-stream-hides-a-silent-node.md).
