# Bug 2603: more commands overwrote files, or did other than they said

**Fixed.** The first three were leads of a tester of the operator's tools. The rest came from running each command with a wrong name, a file that cannot be written, and two dead nodes.

| It showed as | Cause | Fix |
|---|---|---|
| `up --dir .` replaced `hosts` and `cluster.json` | It took any folder for its own | It refuses such files in a folder that it has not used |
| `feed --cursor F` replaced `F.new`, and posted a page before it found that it could not write | The draft had a fixed name, and was first made after a page | A temporary file, which is tried first |
| After a restore, `drain --key --no-wait` began nothing | The key came back with its outcome | The order is repeated with no key |
| `credentials DIR` replaced an operator's only token | It looked only for the secret | It, and `up`, replace none of the files |
| `deploy a typo --rollback` rolled `a` back, and the corrected command rolled it forward | Each name was tried in turn | The names are checked first, and a later error names what was done |
| `creator objects TYPO` exited with 0 | Only `suspend` and `resume` checked the name | An empty list is checked too |
| With a shard down, `backup` tried for 40 times its timeout | A request that finds no owner is `refused`, and only `timeout` ended the tries | A refusal that took the whole time counts as a timeout |

**Cost.** A `credentials` that was killed half-way leaves files to remove by hand.

**Tests.** In `crates/cli/tests/mistakes.rs`, from `up_spares_another_clusters_files` to `a_backup_gives_up_on_shards_that_no_request_can_reach`.

CI found that the first wording put the finished scripts after the `--key` to copy. They now come first.
