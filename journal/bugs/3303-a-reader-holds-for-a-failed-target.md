# Bug 3303: a handler that waited behind letters to a failed shard kept others out

**Fixed.** The history check's `down` found it, once [bug 3300](3300-a-loop-of-retries-holds-its-object.md) no longer hid it.

**How it showed.** While a shard stayed down, 69 of 19,897 bystanders were slow or refused, at objects that kept writing to that shard and also read it.

**Cause.** A read that meets its object's letters twice takes the gate, to stop their stream. It lets go when a letter is overdue, which is after three times the usual trip.
Letters that timed out counted as trips, so soon none was ever overdue. A call that would hold barred later letters for as long.

**Fix.** A timeout is no trip. And a read takes no gate, and keeps none, for a target whose shard is overdue.

**Tests.** The last two of `loops-of-retries.test.luau`.

**Cost.** One question to that shard each time that such a read waits.
