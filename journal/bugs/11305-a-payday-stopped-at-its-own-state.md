# Bug 11305: a payday stopped at a limit that no page named

**Fixed.** A tester who ran a small studio found it on real processes. 0.3.0 has it too.

**How it showed.** A loop paid each of 200 members from a field of 8 KiB, and ended with `limit` after 132. An `_upgrade` of a store of 40,000 rows stopped at 22,500, and its object served nothing more.

**Cause.** Each turn noted the whole of each field and key that it touched, and a handler's notes could take 1 MiB. The manual gave that limit only for views and answers.

**Fix.** In format 10, a large value is noted as its difference from the one that the handler last saw or left there (`script`: `differences.rs`). That covers fields, keys and listings of the state.
The limit is now 8 MiB, in any format, and both the error and the manual say what counts.

| Other ways | Why not |
|---|---|
| Note only that a value is the same | A payday that marks each member as paid changes the field, and a rival's sale may too. |
| Refer to an earlier note with the same bytes | What the handler has written is in no note. |
| No limit on what it reads of its own object | A shard keeps a handler's notes twice, and a restore logs them in one record. |

**What is left.** One handler still cannot convert a store of a million keys, for its limits on CPU, memory and strings. The manual now says how to convert rows as they are used.

**Test.** `a_payday_notes_only_what_is_new_and_replays`, in `script`'s `tests/engine/differences.rs`.

**Cost.** A later turn compares a large value with its earlier one, in place of copying it. One handler can keep eight times the notes.
