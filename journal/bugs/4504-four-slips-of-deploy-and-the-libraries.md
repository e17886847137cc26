# Bug 4504: four slips of `deploy` and the libraries

**Fixed.** They were leads of a tester of the tools and clients.

| It showed as | Cause | Fix |
|---|---|---|
| `deploy --watch` never deployed a file that was saved during an outage | Each save had one try | It asks again under one key, until it has an outcome |
| `deploy main.luau ./util.luau` refused the module as a script | Paths were compared as they were spelt | They are resolved first |
| A value with no JSON form in a load's later batch hid that objects were made, and lost the key | It was raised outside the batch's error handling | The error has the count and the key. In Python they are in a note, since it is a `TypeError` or `ValueError`. |
| TypeScript ignored a `timeout_ms` among a read's options | The client's own replaced it | It is refused, as any unknown option is |

**Cost.** While one file's deploy waits out an outage, so do the others' saves.

**Tests.** `a_save_during_an_outage_is_deployed_afterwards`, `a_required_file_is_a_mere_module_only_if_it_cannot_stand_alone`, Python's `test_a_load_that_cannot_encode_a_later_object_says_how_to_go_on`, and TypeScript's "a load goes on under its key".

## Older leads that changed nothing

| Lead | What was found |
|---|---|
| Stored handlers near 32 MiB got `limit` at 80% and 95% of their old size | Twelve kinds of allocation reach the same largest size, within 1%, in the first release, in 0.2.0 and now |
| A stored script's `+=` raises `conflict` because the check would refuse another write to that table | It does, as in 0.2.0, but only once a rival has changed the entry of that other write. The [changelog](../../CHANGELOG.md#upgrading-from-020) says to run `check`, which names the line. |
| `self.state.v = event.args` with `{}` leaves an earlier `[]` | It does. In Luau both are the empty table, so the field has not changed. |
