# Bug 1317: `failed --retry` repeated a watch's paid run, and gave a listener an old emit

**Fixed.** A tester of the tools found both.

**The watch.** It failed on one version and paid for the next. The retry made it forget all that it had been told, so it paid again. A later run with an effect now ends the entry, and a retry leaves a run that is under way alone.
A first fix kept the entry, and took the failed version out of the ledger instead. A new owner would then have run the listed watch by itself.

**The listener.** Its failed runs are listed as timers, and were retried as such, after later emits. They now run again only if they are named.

**Tests.** `retries-by-hand.test.luau`.

**Cost.** A listener's entry must be retried or cleared by its number, or cleared with all the others.
