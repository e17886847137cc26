# Bug 1103: a backup exited with 0, and its restore set a handler aside

**Fixed.** A tester of trades found it.

A paid handler kept trying a trade whose two legs named one sword. Its restore was `partial`, and it never ended.

**Cause.** A restore checked the legs' totals, which a live trade had not. The backup's read-back did not decode handlers at all.

**Fix.** A restore checks each leg alone. The read-back passes every handler through the owner's own `HandlerFrame::decode`.

It does not compile scripts, since one creator's slow sources could then hold up every backup.

**Cost.** The command decodes each handler once.

**Tests.** Both in `crates/world/src/backup/frame.rs`.
