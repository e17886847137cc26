# Bug 1510: the status of an upgrade offered a way back that was gone, and the install from git failed

**Found by** testers of the operator's tools and of the known bugs.

`upgrade status` said that any machine could go back, also in a world that 7cc21189 had left, whose program cannot open the folders again. It now names the release to which one can.

`cargo install --git` found two packages with programs. The manual and `scripts/check-install` now name the package.

**Tests.** `scripts/check-install` runs the install, outside CI. The sentence has no test. **Cost.** None.
