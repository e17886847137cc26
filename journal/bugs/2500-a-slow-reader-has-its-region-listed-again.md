# Bug 2500: a slow reader made the owner list its region again and again

**Found by** a tester of the known issues.

The reader of a region of over 8 MiB got `missed` for each 8 MiB that it read, and the owner sent the whole region each time.

**Cause.** The owner pauses after each MiB of a listing, but the session told it to go on at once, whatever the reader had taken. The only brake was to suspend the stream, which ends its round.

**Fix.** The session answers a pause only once its reader has caught up. The owner pauses among changed views too, and skips versions meanwhile. Only a backlog of emits, or of many avatars, still suspends a stream.

At first the reader had to empty its inbox. A tester showed that one who stayed a few seconds behind on emits then got no views at all. It now has to read only what had come when it fell behind.

**Test.** `http/slow_readers.rs`.

**Cost.** A stream gets at most 1 MiB of one region's views for each round trip. Its unread views may take 16 MiB, up from 8, so that a MiB of tiny objects fits.
