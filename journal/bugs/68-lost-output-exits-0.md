# Bug 68: commands exited with 0, half done, when they could not print

## How it showed

With a closed pipe, `deploy` of three files deployed one. With a full disk, a refused `transfer --json` and a failed `test` exited with 0, and
`token rotate` exited before it saved the new token.

## Cause

`terminal::say` ended the program with 0 at any failed write.

## Fix

A failed write is remembered, and the command goes on. One that fails keeps its exit code. One that succeeds exits with the new code 4.
Code 1 was rejected for that, since a script would take it for a refusal and repeat a mint. Commands that only read end quietly on a closed pipe.

An independent review tried relatives of the case on real nodes, and found nothing.

## Tests

`a_command_that_cannot_print_does_all_its_work_and_says_so` in `crates/cli/tests/http/commands.rs`.

## Cost

A new exit code.

An independent review ran twelve commands into a full device and a closed pipe. None that changes anything exited with 0.
