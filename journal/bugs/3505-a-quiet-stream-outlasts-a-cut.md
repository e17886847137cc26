# Bug 3505: a cut-off node's quiet stream ended a second late

**Fixed.** A tester who checked a record against every promise found it. A log stream ended 4.8 s after the cut.

**Cause.** A stream looked at its node's reach only when it had an event or a comment to send.

**Fix.** The third failed round now wakes every stream. Rounds begin each second, so that is 3 to 4 s after a cut. It costs nothing.

**Test.** The one in `crates/gateway/src/reach.rs`.
