# Bug 8400: a destroyed object's line stood still after a preempted turn

**How it showed.** The fuzzed story of objects that come and go broke the invariant "a line that may move is stirred", once the grid's timing had changed. Five requests stayed in the line of an object that had just gone.

**Cause.** No line at an id moves while a turn there is preempted, so the turn's end looks at it again. That looked only at the line of the id's present life. If the object had gone meanwhile, it found none, and the waiters stayed until their deadlines.

**Fix.** The end of a preempted turn stirs the lines of every life at that id.

**Test.** `random_scripts_on_objects_that_come_and_go_keep_every_coin`, whose seed 1 failed without the fix.
