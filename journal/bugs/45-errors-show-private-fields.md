# Bug 45: error messages showed private fields to game servers

## How it showed

A handler or `_init` failed in `world.read(self.state._cache)`, and a game token was told the id. Another creator was told a private table's
key, in "self.state._m.KEY is a function".

## Cause

Only other creators counted as outsiders, and only the errors of `world` calls were hidden from them. Luau's own messages quote keys too, as
in "attempt to index nil with 'KEY'".

## Fix

Once a handler has begun, an outsider gets a message only if the script wrote it: a table of its own, or text from `error` or `assert`, also in
a branch. Game servers are outsiders. Codes, and the message of `insufficient`, pass as before.

A saved handler does not record its client's role. So after a takeover, even its creator gets only the code. The log has the message. That made about one seed in a thousand
fail, since the checker reads why a `world.destroy` was refused. Such a conflict names only the object itself, and now passes.

An independent review found one more way: the owner's own refusal of a finished turn, such as a spawn whose id was taken while the turn was preempted.
Those messages are now hidden too. It found no leak in 25 other kinds of failure.

## Tests

`only_those_who_control_an_object_get_the_runtimes_messages` in `crates/cli/tests/http/privacy.rs`.

## Cost

Game servers no longer see why a trade was `denied`, or a handler met `limit`.

An independent review failed handlers in 25 ways, for a game server and for another creator, and across a failover. One leaked: an error that the owner raises as it commits a preempted turn.
