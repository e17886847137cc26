# Bug 36: losing rolls were free if another object drew the prize

**Partly fixed.** A machine called another object for its prize, and then traded. An offer that wanted the dragon denied every losing roll, so 30 coins bought three dragons at odds of 1 in 10.
A handler knew only of its own draws.

A call's answer now says whether its handler drew, or was told of a draw, and that counts as the caller's own. The test is `crates/cli/tests/bugs/36-rolls.test.luau`.
A draw that is left in another object's state and read from there is not followed.

The cost is that an offer with `want` is denied after a call to any handler that draws, whatever for. Receipts and handlers' notes each have a new variant.

An independent try held for five ways in which a callee can draw. It found that a callee that draws and then raises passed no mark to its caller.

**Independent review.** Five ways to draw in a callee were all denied. A callee that draws and then raises passes no mark, so a roll that is told by an error is still free.
Its test is marked.
