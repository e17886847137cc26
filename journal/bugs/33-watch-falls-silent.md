# Bug 33: after a failover a watch stopped for up to a minute, and said nothing

It needed only a slow call from the watcher to the watched object. A watch that was set during such a call was silent too, with no failover.

**Cause.** A letter's receiver may answer the client itself, so the client can know of a change before the sender does. A watch therefore
waited until such a letter had closed. A new owner cannot tell which letters had that shortcut, and takes that all did.

**Fix** (`owner/shortcuts.rs`, `watches.rs`). A letter to a watched object gets no shortcut. So a watch that the log shows to have had a view
([bug 29](29-watch-repeats-a-view.md)) never waits. Any other waits 1.25 s at most, since a client now takes a shortcut only for that long.
Whatever it has learnt was saved by then, so any later view will do.

Logging which letters have a shortcut would have changed a stored record, and left the case with no failover. A first try with 500 ms
failed a story in which a shortcut outlasts a failover.

**Test.** The last two of `crates/cli/tests/bugs/watches-through-failovers.test.luau`.

**Cost.** A last call that takes over 1.25 s is answered by the usual way, one leg later.

An independent review tried 133 cases on three seeds: watches set before, during and again amid slow calls and sends, crashes of either side or both,
a cut, and last calls of about 1.25 s. All held, and 62b93f0 fails 40 of them on seed 0.
