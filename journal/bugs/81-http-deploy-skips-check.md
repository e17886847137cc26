# Bug 81: a deploy over HTTP accepted what `check` refuses

**How it showed.** A door whose timer named `_clsoe` was deployed over HTTP, and never closed. And a script that the command line had deployed with a
module could not be fetched and deployed again, as the console's editor does.

**Cause.** Only the command line ran `check`. The gateway looked for modules only among deployed scripts.

**Fix.** The compiler's child runs `check` for every deploy but a restore's, so that holds for the binary protocol too. A module that is not a
script is taken from the script's current version. Returning the modules with the source was considered, but every client would have to send them back.

**Tests.** `crates/cli/tests/http/deploys.rs`.

**Cost.** A deploy compiles twice. A script that names a global which does not exist, even in code that never runs, is now refused over HTTP too.

An independent review rolled back to, backed up and restored a script that 62b93f0 had taken and `check` refuses. It also tried odd line ends, sizes at the
limit and another creator's modules. It found nothing.
