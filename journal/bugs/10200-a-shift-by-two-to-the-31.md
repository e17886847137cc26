# Bug 10200: a shift by 2^31 bits left its value as it was

**Fixed.** Every release had it, from Luau itself.

**How it showed.** GCC's UndefinedBehaviorSanitizer reported a shift by a negative number of bits, in the engine's test that gives any builtin any arguments.
`bit32.lshift(7, -2^31)` gave 7, where any shift by 32 bits or more should give 0. `bit32.rshift` and `bit32.arshift` did the same.

**Cause.** Luau negates a negative distance and then compares it with 32. The negation of -2^31 is itself, so it passed that test. C++ does not define such a shift, so another compiler could have given another result, and a replay could have differed.

**Fix.** A patch clamps the distance before it is negated (`crates/luau/patches.rs`).

**Test.** `a_shift_by_two_to_the_31_leaves_no_bit`, in `crates/script/tests/engine/builtins.rs`.
