# Bug 11417: a crowded region's stream had room, and left avatars out

**Fixed.** 0.4.0 has it. A tester found it (`admitted-8/documented/crowded-stream-omits-avatars`).

**How it showed.** It showed 9,750 of 10,050 avatars.

**Cause.** A stream forgot those that did not fit, and [1706](1706-stream-omits-avatars-after-a-crowd.md) listed them again only once all fitted.

**Fix.** The stream remembers them, and shows one for each that leaves. The owner names one more whenever one leaves a crowd, so the stream always knows the first 10,000.

**Test.** `a_stream_stays_full_while_its_region_has_more_avatars_than_it_can_show`.

**Cost.** A pass over 10,000 names for each avatar that leaves such a crowd.
