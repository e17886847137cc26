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

## Folders

Public Luau libraries keep their files in folders, end some in `.lua`, and begin at an `init` file. None of them could be used as it came.

| Option | Why not |
|---|---|
| The deployer rewrites each path to a flat name | The stored source would no longer be what the creator wrote, and the console edits that source. |
| The bundle lists what each file's paths mean | It is a new stored format, for what can be worked out. |
| A module's name is its path from the script's folder, and each file's `require` knows its own name | Chosen. Released bundles, whose modules all lie beside the script, mean what they meant. |

Luau lets `lib/init.luau` stand for `lib` itself, so its `./x` lies beside the folder and its `@self/x` inside. That made the choice cheap: a name need not say which of four files held it.
One function resolves a path for the bundler, the engine, the check of sleeps and creators' tests. The check takes a path as meaning whatever it could from any file, since a file can hand its `require` on.
