# Bug 82: a keyed deploy that had applied was called `invalid` when it was resent

**How it showed.** A script was deployed over HTTP under a key, its module was deployed anew, and the first request was sent again.

**Cause.** The gateway joins the modules to the script, so the owner saw another request under the same key.

**Fix.** The gateway sends the caller's text and the modules apart (`Wanted::Gathered`), and only the text counts under the key. If the modules can no
longer be joined, for their size or a circle, it sends that error in their place. The owner answers with it only if the key is new.

Leaving modules out of every deploy's fingerprint would have been shorter. But a Rust client that reused a key with other modules would then hear
of a success that did not happen.

**Test.** `a_resent_deploy_gets_its_first_answer_whatever_has_become_of_its_module` in `crates/cli/tests/http/deploys.rs`.

**Cost.** A new variant on the wire. An independent review found that a deploy with modules that 62b93f0 had taken was then `invalid` when it was resent after the upgrade. The owner
now knows that form too (`crates/sim/tests/stories/resent_deploys.rs`). Only such a key, in its 24 hours, still has the bug if a module changes.
