# Ranks

## The problem

A rank was counted by pages, which met the turn's limit at 100,000 scores. No place past 1,000 could be listed.

## The design

`imbl`'s sets keep no counts, so the scores have a persistent B-tree of their own. Each node counts all keys and public keys. One tree for each would have needed a search in both to find a place among all.

The host knows the order that a turn began with. With `d` changed keys, `top(n, skip)` asks for `n + 2d` entries from `skip - d`, and counts the changes that lie before that window.

Version 0.3.0 raises an error for these calls, so it could not replay a handler that has made one. Until the finish they end the handler with `refused`, which `pcall` cannot catch.
Afterwards each leaves a note, and a replay without that note gets the old error.

On a board of a million, `top` charges 19 µs for a whole request that reads a random player's score, takes her rank and lists 11 neighbours. That was one run of
`lanternfall bench workloads/leaderboard --variant rank --rate 2000`, in a development build on four shared cores, with every answer right.

A mistake was planted in the count of a turn's own changes, and the story that compares ranks with a sorted list found it.

In `scripts/measure-things`, a handler's 100 ranks at scattered places among a million scores took 7 µs each in the median round, and 10 in the worst. That was a debug build too.
