# Clients that are forked, and buttons that are pressed again

Two wrong answers lay outside the cluster, where no checker looked. Both came from acting out what users of other systems had reported.

## A fork

A game server used a Python client and then forked its workers. They shared its idle connections, and read each other's answers: 12 of 200 buyers with one coin were told "bought".

| What a child inherits | What it now does |
|---|---|
| Idle connections | It closes its copies, which sends nothing, and dials its own |
| The lock, which another thread may hold for ever | It makes a new one |
| An open `watch`, whose events the child would take from its parent | It reconnects, and yields `Missed` |
| Keys in doubt, and readings of shards' clocks | It keeps them, since they are still true |
| A Rust client's session, whose numbers both processes would use | Every call gets `invalid` |

The clients compare process ids. `os.register_at_fork` would save that system call, but servers that fork from C do not always run its hooks.
The Rust client could not simply reconnect, since its task belongs to a runtime that does not survive a fork.

## A second press

The console found an unsettled change's key by the request's body. "Hand over the key" built its body from the live view, which the first try had changed. So the second press
was a new request, and moved the key back. A purchase whose price had changed was made twice in the same way.

The plain fix is to save the request and send that again. But unsettled changes travel in links between nodes' pages, and anyone can write a link, so it could then make a button send
any request under the operator's token. Each button therefore saves only the one number that it took from the page, and builds the same request from that.
