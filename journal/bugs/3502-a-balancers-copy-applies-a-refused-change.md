# Bug 3502: a balancer's copy applied a change that its client had called refused

**Fixed.** A review found it, while looking for [bug 1505](1505-frames-events-change-places.md)'s mistake elsewhere. A load balancer gives a request to a node that stalls, and then to another, which turns it away. If that lasts for the whole call, the caller heard `refused` or `overloaded`, though the first copy had applied or applied later.

**Cause.** The clients took a key to be in doubt only after a try of their own had had no answer.

**Fix.** In Python, TypeScript, the console and the command line, a passing refusal now puts the key in doubt too, unless no connection was made. The owner cannot close the key instead, since it is then absent or has no room.

The first fix left out the command line, on the guess that its cluster file names nodes. A file may name a balancer too, and a tester of the tools saw `scripts --delete` say `refused` of a script that was gone.

**Cost.** A change that is turned away for its whole time ends in `timeout`, with the last error in its message.

**Left as it is.** The Rust client numbers its requests in a session. A caller of plain HTTP has `final` to go by.

**Test.** "does not call an event turned away of which a balancer has kept a copy", for both clients, in `frames.test.js`; `a_change_of_which_a_balancer_has_kept_a_copy_is_not_called_refused`, in `http/commands.rs`.
