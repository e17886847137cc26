# Bug 11205: the archiver and `feed --follow` stopped for good at a renewal of the certificates

**Fixed.** Release 0.4.0 had it. A tester found it on real processes.

**How it showed.** After step 2 they said only that an owner could not be reached, and never exited.

**Cause.** They read the cluster's file once, and so kept the old authority.

**Fix.** `everyday/uplink.rs` connects anew from the file as it then is, whenever the cluster gives no answer. It prints why that fails, and ends the command if the file leads to another world.

**Test.** `an_archiver_and_a_feeds_reader_go_on_through_a_renewal_of_the_certificates`, in `http/archive_folder.rs`.

**Cost.** The archiver sends a probe every three seconds. A backup that is under way at the renewal fails after a minute, and is taken again.
