# Bug 6502: TypeScript turned `undefined` into an id

**Fixed.** 0.3.0 has it. A login service read a field that its players lacked. The client put the word `undefined` into the path, so two players shared one avatar and its coins.

**Fix.** An id, name, key or source that is no string is `invalid`, and so is a null or an object in a query. The console's `url` refuses a missing value. Python raised `TypeError` already, apart from bytes, and now does for those too.

**Test.** "refuses an id, name or key that is no string", in `addresses.test.js`, which gives seven such values to each method.
