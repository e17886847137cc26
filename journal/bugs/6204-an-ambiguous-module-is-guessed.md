# Bug 6204: a `require` with two meanings took the first

**Fixed.** With both `prices.luau` and `prices/init.luau`, a deploy took the first without a word. Luau refuses that.

Each rule was then compared with Luau's `VfsNavigator.cpp` and `RequireNavigator.cpp`.

| Luau | Before | Now |
|---|---|---|
| Refuses two endings, or a file beside a folder of its name, at every step down | Took the first | Refuses, and names both |
| Never finds `init.luau` as `./init` | Found it in the script's own folder | Refuses |
| Takes `./..` for the folder above | Found it, and then started its paths from the wrong folder | Refuses |
| Takes an `init` file for its folder, and `@self/` for a module's own folder | Did so only for modules | [6205](6205-an-init-file-is-taken-for-a-plain-one.md) |
| Allows `\`, `//`, `@SELF` and the aliases of `.luaurc` | Refused | Refuses. A node of 0.3.0 would not find such a module. |
| Refuses a path through a folder that does not exist, as in `./gone/../name` | Found `name` | The same, since it has only one meaning |

The rules for names inside a bundle are unchanged, so every stored script loads as it did.

**Test.** `a_path_that_luau_refuses_is_refused_with_its_remedy`, in `crates/cli/tests/creators.rs`.
