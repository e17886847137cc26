# Bug 01: one odd value made a whole backup impossible to restore

**How it showed.** `backup` succeeded, and `restore` refused the file. A creator could cause that, and so could a player whose text a script kept.

| The world held | Cause |
|---|---|
| A table whose first key is `$serde_json::private::RawValue` | The JSON library reads that key as its own. If the value was a string of JSON, the table was silently replaced by it |
| A null at the 33rd level | Scripts can store one, and a restore applied the limit for new values |
| A refused send, on an object with no script | A restore required a script |
| A failed timer named `_watch_lost` | It is listed as a watch of any text, and a restore required an id |

**Fix.** Values are read by a visitor of their own, in HTTP bodies and `load` too. A restore refuses only what would harm an owner
(`model`'s `backup/checks.rs`). A record that it still cannot take is named and copied to a file, the rest is restored, and the command
fails. `backup` reads its file back through the same code before it replaces an earlier one. The file and a restore's stages moved to
`model`, so every restore in the simulator goes through them.

Refusing the deep null when a script stores it was considered and dropped: a suspended handler that had stored one would fail its replay.

Reading the code showed one more: a line of format 2 that mentioned `$vector` lost the digits of its 128-bit hash.

**Tests.** In `crates/sim/tests/stories/whole_restores.rs`: `odd_values_come_back_as_they_were`,
`a_refused_send_comes_back_to_an_object_with_no_script`, `records_that_cannot_be_taken_are_named_and_the_rest_is_restored`, and the property test
`generated_worlds_come_back_equal_in_one_shard`. `crates/cli/tests/http/restores.rs` restores a file that 62b93f0 wrote with all four values.

**Cost.** `backup` parses its file once, and holds its letters and history in memory meanwhile, as `restore` does.

An independent review restored backups of 62b93f0 and 76422ca, backed those worlds up and restored them again. It also tried files with a BOM, CRLF or no end. All held.

Another tried 175 events with odd values and names, in state, stores, timers, failed sends and sleeping handlers: the JSON library's private keys, `$vector`,
deep nulls, NULs and extreme numbers. 50 ended in an error. After a real backup and restore, every object's state and failures, and the stores that it compared, were equal.
