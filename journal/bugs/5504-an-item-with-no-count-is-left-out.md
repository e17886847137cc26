# Bug 5504: TypeScript left out an item whose count was undefined

**Fixed.** A tester of the clients gave it as a lead. An offer with `want: { apple: undefined }`, as from a failed lookup of a price, wanted nothing for its coins.

**Cause.** JSON has no `undefined`, and leaves such a field out. That is right for an option, so the encoder allowed it everywhere.

**Fix.** It is `invalid` in each list of items: `items`, `mint`, `burn`, `give`, `take` and `want`. A script's own data is sent as before.

**Cost.** A program that broke the type `Items` in this way, to leave an item out, must drop the field.

**Test.** The last in TypeScript's `answers.test.js`.
