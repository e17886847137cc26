# Bug 11413: a late emit was passed with no warning after a split

**Fixed.** 0.4.0 has it. A tester found it (`admitted-8/late-emit-passes-unwarned-after-a-split`).

**How it showed.** Two emits came swapped, and the region's stream did not say `missed`.

**Cause.** A stream kept the highest order of its forgotten objects by shard id, and the split's new shard had none.

**Fix.** It keeps them by range of slots.

**Test.** `a_passed_emit_is_known_however_many_objects_have_emitted_since_and_though_its_shard_has_split`.

**Cost.** A pass over those ranges for an object that the stream does not remember.
