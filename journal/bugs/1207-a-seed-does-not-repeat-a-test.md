# Bug 1207: a seed did not repeat a test's own random numbers

**Fixed.**

A tester of a studio's work found it. `math.random` in a test file gave other numbers in each run, since only the simulated world was seeded.

**Fix.** The file's Luau state is seeded too, at no cost. The test is `a_seed_decides_a_test_files_own_random_numbers`, in `crates/cli/tests/creators.rs`.
