# Bug 1101: an event that waited for an upgrade had no `event.client`

**Fixed.** A tester of replay found it.

A game server's event passed the new code's test for clients, and took 100 coins.

**Cause.** The client was kept only if the script of that moment read it, and the event then went to other code.

**Fix.** Every client's event keeps its client. The engine alone decides what a script is shown.

**Cost.** One allocation for each event, and the token's name in each logged start.

**Test.** `crates/cli/tests/bugs/client-through-an-upgrade.test.luau`.
