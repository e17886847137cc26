# Bug 80: the Python client timed out on its own old connections

## How it showed

64 threads had used a client with one URL. After that node restarted, a write ended in `timeout` on a healthy cluster.

## Cause

Each try took one dead connection from the pool, and paused afterwards.

## Fix

When a connection fails, all of that node's idle ones are closed.

## Tests

`OldConnections` in `clients/python/tests/test_outcomes.py`.

## Cost

After one failed try, the other threads connect anew.

An independent review tried killing and restarting all four nodes under clients that 64 threads had used, with one URL and with four. Reads, writes and 64
sends at once all succeeded within half a second, and each send applied once.
