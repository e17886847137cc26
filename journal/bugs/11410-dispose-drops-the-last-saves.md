# Bug 11410: `Dispose` dropped the last saves

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/csharp-dispose-drops-the-last-saves`).

**How it showed.** While another thread polled, `Dispose` returned in 2 ms, and 92 of 200 saves arrived.

**Cause.** `Poll` held a reference on the handle, so `lf_close` ran only when that poll ended.

**Fix.** A lock covers only the reading of a line. `Dispose` wakes a waiting poll, takes that lock, and closes the client itself.

**Test.** `DisposalWaitsThoughAnotherThreadPolls`.

**Cost.** A lock for each line, in place of a reference for each poll.
