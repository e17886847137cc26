# Bug 11411: a long key paid twice, with and without quotes

**Fixed.** 0.4.0 has it. A tester found it (`admitted-8/documented/long-quoted-key-pays-twice`).

**How it showed.** A refund under a key of 255 bytes applied once for each spelling. The manual gave the limit.

**Cause.** A long key reaches its owner as a digest, from which no owner can take the quotes.

**Fix.** Such a key travels with both spellings. The owner uses the digest if 0.4.0 has stored that, and otherwise the bare key. Taking the quotes off before the digest was weighed, but a resend across the upgrade would then have paid twice. Python and TypeScript send a quoted key whole.

**Test.** `a_long_key_means_the_same_in_quotes_even_to_a_client_that_has_not_heard_of_the_finish`, and a case in `cases.test.js`.

**Cost.** It needs format 10, and clients of this version. Until the finish, the two spellings stay apart.
