# Bug 11419: each caller checked the format, and each got it wrong

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/c-cannot-place-things-after-an-upgrade and reports-8/rank-read-stalls-others-in-an-upgrade`).

**How it showed.** After a finish, a busy C client was refused for as long as it ran. Before one, the gateway sent an old node a read that it could not decode, and others' requests stalled behind it.

**Cause.** Five callers checked, by a map that might be old, and the gateway's reads did not.

**Fix.** Only the session checks, in `session/formats.rs`. If a request seems too new, its lane first asks the owner for the format, and sends nothing past it meanwhile. Those inputs need 0.3.0, which can no longer share a cluster with this build. `operators-8/early-finish-is-called-invalid` went with it.

**Test.** The story of [11411](11411-long-quoted-key-pays-twice.md), whose keys take this way.

**Cost.** A round trip for such a request.
