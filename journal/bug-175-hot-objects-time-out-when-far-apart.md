# Bug 175: with 40 ms between nodes, a hot object's requests time out

**Open.** 62b93f0 does not have it. [The checks of the promises](promise-checks.md) show it in every run of `far`: about 12 of 12,000 bystanders fail, and as many or more are slow. No answer is wrong.

A handler makes three fresh reads in a turn, on an object that others keep writing. With no fault, 7% of its runs time out, and writes wait behind its claim.

**Cause.** Probably the round trip that [bug 34's fix](bug-34-hidden-pause.md) adds to a fresh read, which makes such a turn take 240 ms. No run without that fix has confirmed it.
The fix stays, since an old answer is the worse bug.

**Test.** None in this repository yet.
