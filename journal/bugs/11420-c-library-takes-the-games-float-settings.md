# Bug 11420: the C library took its game's settings for floating point

**Fixed.** 0.4.0 has it. A tester found it (`reports-8/c-library-crashes-a-game-that-traps-nans`).

**How it showed.** A game that trapped NaNs died when it saved 1e19. Under another rounding mode, 0.1 was saved as another number.

**Cause.** The library's thread inherited the settings, and `lf_poll` writes a watch's events on the game's own thread.

**Fix.** Every call into the library sets the defaults while it lasts, so the thread inherits those.

**Test.** `test_a_games_way_of_rounding_changes_no_number`.

**Cost.** One read of a register for each call. The code for aarch64 has not been run.
