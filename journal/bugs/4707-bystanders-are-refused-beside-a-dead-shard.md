# Bug 4707: healthy requests are refused while a shard stays down

**Open.** The history check found it, in `down` with seed 4042. Of 18,212 requests that needed no failed node, 24 got `overloaded`, and db3fe5cb gave much the same. Seed 4041 did not show it.

**Cause.** Not traced. Those that the check printed were events at relays, which at other times call the shard that was down. So a relay's line may be full of such calls.

**Test.** None is marked, and no fix was tried. `tests/history/check PROGRAM --seed 4042 --only down` shows it.
