# Saying that a handler ended half-way

**The problem.** A shop took ten coins and then failed to pay its affiliate. Its buyer got `insufficient`, the same answer as a buyer who was too poor and had
paid nothing. Only three codes changed after an effect, into `partial`. A game server could not tell whether to offer a retry, and the shop's creator had only a
line in a log that a restart erases. The same held for a handler that ran out of room ([bug 357](bugs/357-handlers-outgrow-the-reserve.md)), that a replay ended
([130](bugs/130-length-of-table-with-gaps.md)), or whose script was condemned ([132](bugs/132-poison-spreads.md)).

**The decision.** An error has a field `had_effect`. `end_as`, through which every handler ends, sets it from the handler's progress, so a script can neither forge
nor hide it. The same place puts the handler on its object's list.

| Option | Judgement |
|---|---|
| Turn every code into `partial` | It loses the cause, and breaks callers that match on `insufficient` |
| A mark in the message, as for a callee's draws | Every client would have to parse prose |
| A third field in the binary form | Postcard has no optional fields. Errors lie in keys, outcomes, notes, waits and lists, so five formats would change |
| **Bit 6 of the code's byte** | Old bytes decode as before, and JSON has a plain field |

At first a write or a call counted even if it was refused, so a poor buyer whose purse said no was told that something stood, and was listed. A handler's progress now has a *trace*, which is logged:
nothing, in doubt (a letter got no answer), or stands. Only the first clears the flag, and handlers that a release saved count as the last.
An outcome that 7cc21189 stored under a key has no flag.

## The list

Events and calls are two new kinds of entry. They are records: their caller has had the error, and the offer is gone, so `--retry` refuses them.

The lists were bounded by refusing new sends and timers. Nothing can refuse a failure, and a released shop that often raises an error after a call would in the end have
stopped its creator's timers. So records have an account of their own, of 4 MiB for each creator in a shard. Past that, or when the shard is full, a failure
is listed without its arguments, in place of its handler's last such entry, and `tries` counts them. That is bounded by objects times handlers. Ticks and watches that
ended half-way used to be dropped from a full list, and are now counted in the same way.

A handler whose object is gone has no list. Only its error and the log say what happened.

**Tests.** `cli/tests/bugs/half-done.test.luau`, `stories/half_done.rs`, and one each for HTTP with the command line, Python and the console.
