# Bug 76: commands stuck to a cut-off node, and blamed the healthy ones

## How it showed

With the first machine's switch dead, `token list` and `scripts` failed, and `status` called the three healthy machines down.

## Cause

Commands took the first node's answer as final, and that node reported what it could reach as the state of the cluster.

## Fix

A node that no other machine answers gives `refused` for `/v1/cluster`, logs and usage, and one that no shard answers for the list of scripts.
Commands then try the next machine, up to four. They also do so when an answer lacks half the nodes, or any shard's scripts, and fall back on the first such answer.

## Tests

`commands_leave_a_first_node_that_is_cut_off` in `crates/cli/tests/http/cut_off.rs`.

## Cost

With all machines but one down, `status` prints no table. With a shard down, `scripts` takes up to four timeouts.

An independent review paused the first node. Six commands gave right answers within 6 s, and a token was made once.
