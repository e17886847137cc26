# Bug 6205: a script's `init` file was taken for a plain file

**Fixed.** `door/init.luau` was deployed as `init`, and its `./config` was `door/config.luau`. In Luau the file is the module `door`, and `./` is the folder above. A plain script's `@self/` meant its own folder too, where Luau finds nothing.

**Fix.** The script takes its folder's name. The command line starts from the folder above if the script uses `./` or `../`, and from its own if it uses `@self/`.

**Cost.** A script's own file cannot use both, since a bundle gives the two one name. The refusal says what to write. To allow it, nodes would need a second rule for names beside that of stored bundles.

**Tests.** The last two in `crates/cli/tests/creators.rs`.
