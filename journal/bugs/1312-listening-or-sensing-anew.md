# Bug 1312: a listen or sensor that one turn ended and set again lost its place

**Fixed.** A tester of reports found it.

**How it showed.** A listener heard one of five emits, and `_missed` did not run. An avatar entered a sensor twice.

**Cause.** A turn's calls were applied one by one, so the ending dropped the cursor, or whom the sensor had inside.

**Fix.** An ending that the same turn undoes is left out.

**Tests.** `listens-and-sensors-set-anew.test.luau`.

**Cost.** A script can no longer have everyone reported anew in that way. `world.near` gives them.
