# Bug 48: idle connections with no token used up the log's descriptors

## How it showed

With a hard limit of 256 open files, idle connections to three of four nodes stopped all writes until they left.

## Cause

The limits on connections were fixed numbers. The HTTP port alone took 16,000.

## Fix

`server`'s `descriptors.rs` keeps a quarter of the limit, and at least 128. It shares the rest among HTTP, clients' links and the switch's lobby.

An independent review showed that idle strangers could then fill the HTTP port's smaller share, and lock everyone out. So when it is full, the oldest
connection that has shown no token gives way (`gateway`: `places.rs`).

## Tests

`idle_strangers_leave_a_node_the_files_that_its_log_needs_and_lock_no_one_out` in `crates/cli/tests/http/descriptors.rs`.

## Cost

Under about 57,000 open files, a process takes fewer callers than it could.

An independent review opened 1,800 idle connections to a node with 1,024 open files. Writes went on. It found that those callers kept all others out of that node's HTTP port.
