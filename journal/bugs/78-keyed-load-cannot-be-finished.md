# Bug 78: a keyed bulk load could not be finished after a refusal

**How it showed.** A line named a script that was not deployed. After the deploy, the same file and key still got "there is no script".
A new key got `exists` for the other lines.

**Cause.** A refused creation keeps its outcome under its key, as any request does.

**Fix.** A bulk load's lines ask the owner to forget such a refusal, and try afresh. A single keyed request still has one outcome, since its
caller may have acted on the refusal. Doing this at the resend, and not at the refusal, also frees the keys that a release has kept.

**Test.** `a_keyed_load_that_was_refused_makes_the_rest_once_the_cause_is_gone` in `crates/cli/tests/http/bulk.rs`.

**Cost.** One more flag in a request.

An independent review had half of a keyed load refused, mended the cause, killed a node, and resent it twice through another. All 200 objects were made.
