# Bug 11400: a refused handshake was called a request's final outcome

**Fixed.** 0.4.0 has it. A tester found it (`clients-8/c-calls-a-paid-order-failed-for-good`).

**How it showed.** A keyed purchase timed out and applied. After a restore, the C client's resend got `denied` with `final`, so a game server would order again. One stranger among a file's addresses also made `lf_open` fail in one try of four.

**Cause.** The driver answered calls with the handshake's refusal, and only `Cause::Revoked` kept an error from being final. `open_any` returned the first refusal.

**Fix.** `Network::open`, which every handshake passes, gives each refusal a cause that is never final: `NotAdmitted` or `OtherWorld`. A forked child's `invalid` has the first too. `open_any` goes on until three machines have refused.

**Test.** `a_refused_handshake_is_not_final_and_one_stranger_keeps_no_client_out` in `http/worlds.rs`.

**Cost.** A wrong token takes three handshakes to fail.
