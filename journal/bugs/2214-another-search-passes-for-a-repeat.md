# Bug 2214: a loop that counted, or sought something else, passed for a repeated search

**Fixed.** A tester of the fix of [2201](2201-the-check-misses-tests.md) found it.

A paid sleeper searched a list for its avatar, and after its sleep searched it for another value. A deploy accepted its insert, and two rivals both passed.

**Cause.** Each round's values have new symbols, so the check could not compare two loops' tests.

**Fix.** Each test has a formula, in which a loop's member is named by its list. A search is repeated only by a loop with the same tests, assignments and exits, which has let the same outcomes through. What a loop returns, or leaves in a variable, is tested likewise.

**Cost.** A second search that is written in another way is refused.

The test is `only_the_same_search_repeats_a_test`, in `crates/script/tests/engine/gaps.rs`.
