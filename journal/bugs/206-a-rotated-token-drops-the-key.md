# Bug 206: the console bought twice if the token was rotated before the resend

An independent review found it. 62b93f0 has it too.

A purchase loses its answer, and the page says that doing it again within two minutes is safe. The token is rotated, and the user signs in with
the new one and does it again. The buyer pays twice.

`change` in `crates/console/assets/api.js` filed the key under the token's id, though the cluster keeps keys by holder. It now goes by the holder too.

The test is the second in `crates/console/tests/resends.test.js`. The fix cost nothing.

An independent review tried the fix with a rotated token, and with another holder's same purchase in between. Each holder bought once.
