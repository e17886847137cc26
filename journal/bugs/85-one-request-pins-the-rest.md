# Bug 85: one waiting request stopped its client's others, and other callers' over HTTP

A board that needed no other server took 6.4 s to answer, because the same client had one event waiting for a paused node. Over HTTP all slow
requests through a node share a session, so one sleeping handler made other game servers' events time out.

**Cause.** A sender reported only its oldest open request. The owner kept every later outcome, and took no more past 64 MiB. Letters did the same.

**Fix.** A batch may also list all of its sender's open requests (`AlsoHeard`): every 100 ms, at each resend, and in a client's report. Once a session
fills a 64th of its room, the owner frees the rest and logs that (`owner/sessions.rs`). For letters the list is kept in the ledger, since their
late copies name no reign and any owner must refuse them.

Replacing heard outcomes with small markers would have needed no table. But the markers fill the session too, only later.

The first version kept no list for clients, and trusted that a late copy is older than the last request taken. An independent review found a seed (9300282)
in which it was that last request, and applied twice. The owner now keeps the list in memory for them too.

**Tests.** `crates/sim/tests/stories/pins.rs`. The simulator's checkers no longer excuse a timeout by a full session. One story needed a clogged
session to draw gaps, and now fills it with open requests.

**Cost.** A new field in batches and letters, a new effect, and a new table in snapshots.
