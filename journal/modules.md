# Modules

## The problem

Scripts could not share code. A module must not become another server that a handler depends on, and a suspended
handler must be replayed on exactly the code that it began with, even after a restore.

## Options

| Option | Why not |
|---|---|
| Fetch a module when a script loads | Replay would need every module's version logged and kept, and the module's home could delay a script. |
| The script's owner fetches its modules at deploy | The command line has the modules as files, which need not be scripts. It would need a second way in. |
| Paste modules into the script as functions | Every line number in an error would be wrong. |
| The deployer joins the texts, and the compiler keeps them as separate chunks | Chosen |

The joined text is the script's source, so hashing, rollback, the log and backups did not change at all.

The gateway must then find a source's `require` calls, and may not run the compiler, which hostile source can crash. A
tokenizer of a hundred lines does it. It also finds misspelt timer handlers, and numbers that would lose digits.

**A wrong guess:** the library had a `require` of its own, which a script with modules was to shadow. Luau binds imports
as it loads a chunk, from the thread's globals and not the chunk's, so every call reached the library's.

## Where `check`'s findings stop a deploy

`deploy` runs the whole of `check`. The cluster does not, because a restore deploys too, and must accept whatever an earlier
version accepted. A deploy over HTTP therefore gets only the tokenizer's refusals and the compiler's.
