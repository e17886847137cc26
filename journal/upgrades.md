# Old code, new state, and starts that fail

No timings here: the options differ in their answers, and each wrong answer below was seen at 76422ca under `lanternfall test`.

| Script | Got |
|---|---|
| A deposit waits for a slow avatar while `_upgrade` moves the balances | The avatar paid, and the credit went to the old field |
| A rollback past a `state_version` | A purse of 110 answered 5 |
| `_upgrade` does `amount *= 100`, and then calls a server that is cut off | 7 became 7,000,000 |
| `_upgrade` is misspelt | The object counted as upgraded, so the corrected one never ran |
| `set-script` to a mended copy of a ledger | Its `_init` emptied the ledger |

## What `_upgrade` waits for

A handler with no effect can start again, so it is shelved and does so on the new code. One with an effect must finish, and only
the old code can finish it. The question is what the object does meanwhile.

| Option | Outcome |
|---|---|
| The old code serves until no handler is left | Not built. A busy object always has one, so it would never upgrade. |
| Events wait | Right, but a sleep may last 30 days, and a handler that waits for an event would wait for ever |
| Events wait for as long as any request can, which is 60 s. Then the old code serves until that handler ends. | Chosen. A sleep that ends later is seen at once, and nothing waits for it. |

The price is that an object which always has a long sleeper stays on its old code. The creator's log says so each time.

A call back would wait for the upgrade, which waits for its caller. So a call runs on the old code if it is deeper than a
handler of that object that waits for a call. An unrelated call may pass too, which is harmless: it is old code on old state.

Finding an object's handlers needed an index. A scan would cost 100,000 looks for each upgraded object in a full shard. The
index is one ordered set of two numbers, which only handlers that wait pay for.

## A start that fails after a saved turn

| Option | Outcome |
|---|---|
| Start over, as before | Repeats the saved turns |
| Count it as done | The code after the failure never runs |
| Never try again | An outage closes the object for good |
| Put the state back | Trades, calls and clients' writes cannot be put back |
| Give its calls keys | Each spawn whose `_init` calls would use up a key for a day, and the changes before the call would still repeat |
| Keep it in the log, and replay it | Chosen. It needs no new record. |

Notes hold fingerprints of a handler's calls and changes, so a replay also tells whether newer code would have done the same.
That is how a deploy can mend the rest of a start. One that changes the saved turns is not taken.

Running only the failed turn again is not enough. Inside `world.all` the first branch's timeout is saved, and would be raised at
every later try. So an error that no `pcall` would catch is never given to the start. One case is left: a start that catches
an error, saves a turn, and then raises it. It needs a deploy.

## Versions that a deploy cannot refuse

A deploy is checked against the script that it replaces. That misses a script that was deleted first, one that hides the
operator's, one that drops its `_upgrade` while objects lie idle, and what 76422ca accepted. A restore skips the check, since the
backup's scripts were accepted once.

At first such objects ran, and kept their old version, so as not to make an outage of a world that ran before. But that is new code
on old state, and a later `_upgrade` would convert what the new code had written. They are now closed, as after a rollback, with a
message that names the missing handler. The mend is one deploy.

## Two upgrades in a row

A shelved handler took its script's newest code when the upgrade ended. If another deploy had come meanwhile, that code was one
version ahead of the state. The simulator found it. A shelved handler now asks for code as a new event does, and so sets off the
next upgrade. An `_init` that `set-script` has planned could likewise change the version under older handlers, and now waits for them.

## Sends to a closed object

They first stayed in their sender's outbox, unanswered. An object can be closed for days, and its sends then filled their creator's
room for letters to the whole shard. They are now logged at the object and answered, as sends behind a retry are.

## `set-script`

Without `_init`, nothing would set the object's timers and watches again, and a clock would stop without a word. So they stay if
the new script has their handlers, as they do through a deploy. A store counts as state, and items do not: `_init` cannot wipe them.
