# A console that neither repeats nor loses a change

**Problem.** In Chromium, a double click on Send bought twice, a double click on Roll back undid itself, edits vanished in four ways, and one
creator's draft was shown to the next. Six open tabs froze the console, since each held one of the browser's six connections to the node.

| Question | Rejected | Chosen |
|---|---|---|
| What stops a double click? | Only disabling the button while it waits. On a local cluster the answer comes between the two clicks. | That, and ignoring a click that the browser counts as the second of a pair |
| When does a key last? | One for each form until it is edited, which makes a second, wanted purchase impossible | From the first try until a definite answer, in the tab's storage, so it outlives a reload |
| Where do drafts live? | The tab's storage with a question on leaving, which a crash ignores | The browser's storage, under the holder's role and name. Signing out keeps them, because losing work is the worse surprise. |
| How do many tabs stay live? | Closing a hidden tab's stream, which fails for windows side by side. Polling, which has no emits. HTTP/2, which browsers offer only with TLS. A shared worker, which the page's Trusted Types policy forbids. | The tabs elect a leader with a Web Lock, and it passes one stream on over a broadcast channel. |

Tabs with different tokens cannot share a stream, so six of those still use up the connections.

## Versions, and keys that outlived their wish

Five more faults were seen in Chromium. These were decided by reasoning, and `crates/console/tests` holds each.

| Fault | Rejected | Chosen |
|---|---|---|
| A key kept after a lost answer gave a later action the old result | Putting the script's hash in the remembered request: the same bad code can be deployed again, and the request is then the same | A button's press owns its key, and the page asks again itself. A form's key is kept for two minutes, and the page says so. |
| A second Roll back brought the bad code back | Making a plain rollback go further back, which changes a released call and is unsafe to repeat | A script keeps eight versions in the order of their deploys, and a rollback names one. They are fields of the script's object, so replicas carry them, and 512 KiB bounds them. |
| One tab overwrote another's deploy | Reading just before the deploy, which only narrows the gap. Naming the object's version, which makes a repeat fail against its own first try | The deploy names the hash that it replaces, and the owner checks it after compiling. |
| Edits stayed at a dead node's origin | Only asking, which still loses the work. Keeping drafts on the server, which is what has just failed | The link's fragment carries them. Anyone can write such a link, so the editor says where they came from, and they replace no other edits unasked. |

## Smaller faults

A later pass in Chromium found eight that cost only patience. Most had one cause: a poll replaced what the user was in the middle of. `handling.test.js` holds them. Two needed a choice:

- A failover bore the time at which the page noticed it. Nodes now report their last takeover's time, so every node's page agrees. A full list on each node was not worth a new record, since its log has one.
- A link to another node still asks for the token. Carrying it in the link would hand it to whoever is sent a copy.
