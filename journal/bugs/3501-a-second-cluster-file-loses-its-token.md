# Bug 3501: `--client-file` overwrote a second file with an operator's token

**Fixed.** A tester of the operator's tools found it. `cluster-file --out` did the same to another cluster's file.

**Cause.** Only the file in use was guarded. Any other cluster file counted as [of the same kind](2600-commands-overwrite-an-operators-files.md).

**Fix.** `--client-file` replaces an operator's token only with its successor. `--out` refuses a file whose own cluster still takes its token.

**Cost.** A script that makes an operator's client file twice must remove it first.

**Test.** `no_cluster_file_loses_an_operators_token`, in `crates/cli/tests/mistakes.rs`.
