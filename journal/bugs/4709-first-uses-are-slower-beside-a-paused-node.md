# Bug 4709: first uses of scripts are slower while a node is paused

**Open,** and 0.2.0 has it too. The history check found it, in the scene `isolation-from-script-home`. A healthy object makes 40 spawns, one after another, each of a script that its shard has not used, while another node is paused. None fails.

The slowest may take 100 ms longer than with no pause. Nine nodes on four cores gave these times in ms, over six runs each:

| Build | With no pause | With the pause |
|---|---|---|
| 0.2.0 | 120 once, or 223 to 282 | 155 to 260 |
| 43674cfd | 121 to 136 three times, or 260 to 281 | 235 to 258 |
| db3fe5cb | 142 once, or 253 to 281 | 220 to 260 |
| 05d7647b | 116 to 134 three times, or 265 to 283 | 239 to 279 |

So the scene fails whenever its control is quick.

**Likely cause.** A burst puts the spawner's machine on its [beat](../beat.md), and the spawns then wait for it in turn. Two beats of 3 ms for each make 240 ms.
A build with no beat took 125 to 231 ms with the pause, beside 258 to 271 with one, on a busy host. Why the pause nearly always starts a beat was not traced. The beat saves CPU under load, so it was left alone.

**Wrong guess.** It was put down to 99f65bb6, which changed lookups, after a single run of 0.2.0 had held.

**Test.** None is marked, since the simulator's run of this scene passes: `a_late_home_does_not_slow_first_uses_from_the_others` in `stories/script_homes.rs`. `tests/history/check PROGRAM --only scenes` shows it at times.
