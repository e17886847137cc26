# Bug 11403: a client wrote to a rehearsal's world

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/python-writes-to-another-world`).

**How it showed.** A rehearsal had the live world's tokens, and one address in a client's file. When a node died, 6 to 11 of 40 writes were acknowledged there.

**Cause.** No request, answer or file named the world.

**Fix.** Client files name it, HTTP requests carry it in `Lanternfall-World`, and the binary client checks it at each handshake. [The design](../client-worlds.md) has the options.

**Test.** `http/worlds.rs`, a case in `cases.test.js`, and the last test of `nodes.test.js`.

**Cost.** A header on each request. After a real restore, client files need the new world's number. A node of 0.4.0 ignores the header.
