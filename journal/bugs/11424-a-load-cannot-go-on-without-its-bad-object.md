# Bug 11424: a load cannot go on without its bad object

**Open.** 0.4.0 has it. A tester found it (`reports-7/load-without-its-bad-line-cannot-go-on`).

**How it shows.** A load stops at a bad object. Its caller leaves that out and goes on under the error's key. The later objects of the same batch, which were made, get `exists`. Nothing is lost or made twice.

**Cause.** Each object's key has the object's number in the load, and the later ones now have other numbers.

**Remedy.** Mend the object in its place, or load the rest under a new key.

| Fix that was considered | Why not |
|---|---|
| Keys without numbers | An id that is listed twice would count as made twice. A load could not go on across the upgrade. |
| On `exists`, try the neighbouring numbers' keys | Each costs a request for each object, and any number of objects may have been left out. |

**Test.** `test_a_load_goes_on_without_its_bad_object`, which is expected to fail.
