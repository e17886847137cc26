# Bug 1206: under a small `ulimit -d`, every deploy was refused

**Fixed.**

A tester of trades found it, at 448 MiB. The compiler's child set its own limit to 512 MiB, which was above the hard one, and exited.

**Fix.** It takes the lower of the two, at no cost. The test is in `crates/script/tests/isolated.rs`.
