# Bug 10600: a stream's cursor covered an object that it had never shown

**Fixed.** No release had it. Seed 41000037 of 685fb724 found it.

**How it showed.** A region's stream was listing while a delete was not yet saved. The owner failed, and the delete was lost. The stream resumed under the new owner, said `Synced`, and never showed that object until it next changed.

**Cause.** A listing leaves out what the ledger has deleted, saved or not, so `Synced` waits until those deletes are saved. The cursor did not wait. The new owner then took the object for one that the client had.

**Fix.** A cursor waits for the same condition as `Synced`.

**Test.** `a_cursor_does_not_cover_an_object_whose_delete_is_then_lost`, in `stories/changed_fields.rs`.
