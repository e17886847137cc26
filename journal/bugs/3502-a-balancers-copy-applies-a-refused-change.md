# Bug 3502: a balancer's copy applied a change that its client had called refused

**Fixed.** A review found it, while looking for [bug 1505](1505-frames-events-change-places.md)'s mistake elsewhere. A load balancer gives a request to a node that stalls, and then to another, which turns it away. If that lasts for the whole call, the caller heard `refused` or `overloaded`, though the first copy had applied or applied later.

**Cause.** The clients took a key to be in doubt only after a try of their own had had no answer.

**Fix.** In Python, TypeScript and the console, a passing refusal now puts the key in doubt too, unless no connection was made. The owner cannot close the key instead, since it is then absent or has no room.

**Cost.** A change that is turned away for its whole time ends in `timeout`, with the last error in its message.

**Left as it is.** The Rust client numbers its requests in a session. The command line talks to the nodes of its cluster file. A caller of plain HTTP has `final` to go by.

**Test.** "does not call an event turned away of which a balancer has kept a copy", for both clients, in `frames.test.js`.
