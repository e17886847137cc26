# Bug 11408: a field named `$vector` broke a watch

**Fixed.** 0.4.0 has it. A tester found it (`replicas-8/one-field-crashes-a-regions-watch`).

**How it showed.** The view got a field `$$vector`, and its removal ended a whole region's stream with `KeyError`.

**Cause.** JSON escapes that name only when it is a table's one key, so its spelling in `changed_fields` depended on how many fields had changed.

**Fix.** `short_view` sends the state whole if the old or the new one has such a name, or one that is not UTF-8.

**Test.** The same case as [11407](11407-watched-thing-loses-its-owner.md).

**Cost.** A pass over the top-level names for each short view.
