# Bug 11430: three leads of the clients' tester

**Fixed.** 0.4.0 has it. A tester found it (`clients-8, as leads`).

**How it showed.** In C, a refused second watch left the first running under a tag that had just had its failure. In Python and TypeScript, views shared the nested tables of `properties`.

**Cause.** The first watch was ended only by a second that began. Only the top level of `properties` was copied or frozen.

**Fix.** `lf_request` ends the tag's watch whenever its path is a watch's. Python copies the tables, and TypeScript freezes them.

**Test.** `test_a_watch_that_the_library_refuses_still_ends_the_one_under_its_tag`, and `test_changes.py`.

**Cost.** Python decodes each view's properties.
