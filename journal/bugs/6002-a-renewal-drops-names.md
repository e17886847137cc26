# Bug 6002: a renewal dropped the certificate's names, and stopped the world

**Fixed.**

**How it showed.** The manual advised a wildcard in the certificate. Its command for a renewal dropped that name and exited with 0, so HTTPS callers were locked out once the nodes had restarted. All nodes had to restart together, and the manual did not say that every client's file holds the old authority.

**Cause.** `--renew` used only the names that it was given, and replaced the authority and the certificate at once.

**Fix.** A renewal reads the names out of the old certificate, so it works on folders of any release. `--step` splits it in three, with a rolling restart after each: trust both authorities, show the new certificate, and trust only the new authority (`server/src/certificates.rs`).
The command line and `bench` had read only the first authority in a `ca`, and now read all.

| Weighed | Why not |
|---|---|
| Keep the authority's key, and sign a new certificate with it | The old key would stay trusted, and a leak is the usual reason to renew |
| One command that takes whichever step is next | To run it twice would skip a restart, and split the cluster |

**Tests.** `a_renewal_keeps_the_certificates_names_and_rolls_while_the_world_takes_writes` in `crates/cli/tests/node.rs`, and those in `certificates.rs`.
