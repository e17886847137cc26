# Release 0.4.0, and format 10

**The problem.** 4b94cf8f is release 0.4.0, and speaks formats 8 and 9. Many fixes need a new format. With format 8 still spoken, each would have had to be right in three.

**What was done.** The build speaks 9 and 10. Both `previous.rs` files were emptied, and each of their uses took its later branch: about 1,050 lines went, and 350 came.
A folder of format 8 or before is raised to 9 when it opens, which is the same as a finish. So bugs 2211 and 10500, which needed a world in format 8, can no longer happen.

| Kept | Why |
|---|---|
| The variants that only format 8 sent | Postcard knows a variant by its place. They are ignored when they come. |
| `Whereabouts::Unknown`, and `has_lapsed` in a vote | A node of 0.4.0 that has just finished its own upgrade can still say both. This build heeds them, and says neither. |
| `Host::runs_refused_handlers` | The engine's tests need it to make the handlers that 0.3.0 suspended. |
| `upgrade finish --force`, with no effect | The finish no longer changes what a barred script does, so it no longer checks. The command of 0.4.0 sends the field. |

**Tests that went,** since each needed a world in format 8: six stories of twins and two of the finish in `crates/log`, and in the simulator one each on splits by hand, reaches, ranks and a twin's tokens, and two on things.
The aimed seeds of the log ran once in each format, and now run once. A key that 0.3.0 stored with its quotes is still found, but no test can store one any more.
The test of a backup that is newer than its cluster went too, since both formats take backups of format 8.

**The fixture** of 0.4.0 adds reaches, things and an archive. The first try at keeping a reach suspended failed: its call passed the holder that was meant to stop it, because the two used different fields.
