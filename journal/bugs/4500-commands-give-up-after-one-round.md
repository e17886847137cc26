# Bug 4500: commands gave up after one round of refusals

**Fixed.** A tester of the operator's tools found it, and 0.2.0 has it too. With two of four nodes down for 14 s and `--timeout-ms 40000`, `token`, `scripts` and the other commands that use HTTP ended after 7 to 10 s.

**Cause.** A round of the nodes was repeated only if one had taken a connection and said nothing.

**Fix.** Once any node has been reached, a command asks until it has a verdict or its time is up (`everyday/http.rs`). `found` has its own loop, and `status` and `drain --lost` still report at once that no node takes tokens.

**Cost.** Against a cluster that stays down, such a command takes its whole timeout.

**Test.** `a_command_asks_again_when_every_node_has_turned_it_away`, in `crates/cli/tests/http/commands.rs`.
