# Bug 6203: a deploy over HTTP brought back an old module

**Fixed.**

**How it showed.** `deploy *.luau` also stored `prices.luau` as a script. The price later went from 1 to 12 with `deploy shop.luau`. An edit of one comment in the console made it 1 again.

**Cause.** A deploy with no files preferred the creator's script of a module's name to the live module.

**Fix.** A module follows a script only if its live text is one of that script's kept versions. Otherwise the deploy is a `conflict`, and `?modules=keep` or `replace` chooses. The console keeps the module when the script was edited.

| Other ways | Why not |
|---|---|
| Always keep the live module | The manual tells users of HTTP to change the module's script and deploy again. That would silently do nothing. |
| Keep it in silence when it has come from elsewhere | The same, for one who began with files and goes on over HTTP |
| Take whichever is newer | An unrelated script that is named `config` would win |
| Mark each module's origin in the bundle | Stored bundles have no mark, and one text would get two hashes |

**Cost.** A module whose script has been changed eight times since needs the option too.

**Test.** The last in `crates/cli/tests/http/deploys.rs`.
