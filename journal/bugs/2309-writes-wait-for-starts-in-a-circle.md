# Bug 2309: writes that waited for starts closed objects for good

**Fixed.** A tester of the core found five ways. All but the last came with the fix of [bug 1300](1300-a-write-during-a-start-is-lost.md).

| How it showed | Cause | Fix |
|---|---|---|
| Two `_upgrade`s that added to each other never ended | No tracer left from a write behind a start | One does |
| Nor did a parent's `_init` whose child's `_init` added to it | A tracer lent its causes at a holder, but not at one that was a start | It lends them there too, as the model does |
| A paid sale hung, with the `_upgrade` that its write waited for | The start's call back stood behind that write in its lane | It passes the write, inside which the start runs |
| Writes behind a broken start filled their creator's channel to its shard | A script's write has no deadline | It gets `conflict` after 5 s, or after a minute if the start only sits out an outage |
| An `_init` that slept between the tries of a keyed call never ended | A call back that came meanwhile stayed parked | The next try lets it in |

**The retest** found that the first fix gave an outage 5 s too, and so ended a paid sale whose write had a long `timeout_ms`.

**Tests.** `starts-in-circles-of-writes.test.luau`.

**Cost.** A write that has timed out behind a failing start may no longer land when that is mended.
