# Bug 11407: a watched thing lost its owner

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/watched-thing-loses-its-owner`).

**How it showed.** Every view after the first of a large thing had no `owner`.

**Cause.** `ShortView` listed a view's fields by itself, and lacked that one.

**Fix.** It has `owner`, and takes the view apart by name, so that a new field does not compile until it is there too.

**Test.** "each view of a watch is the object as a read gives it", in `cases.test.js`.

**Cost.** None.
