# Bug 10601: a follower kept an old count of items after an upgrade's finish

**Fixed.** No release had it. Seed 47001139 of 685fb724 found it.

**How it showed.** A client followed an object with a large inventory while an upgrade was finished. Its coins went from 23 to 26 and back, and the client went on showing 26 in newer versions. The saved count was right.

**Cause.** The client asked in format 8's form, and again in format 9's before it had an answer. The owner went on sending it changes of items, as for the first question. But it noted the second whole view as for the second question, so the next changes were to an inventory that the client no longer had.

**Fix.** A whole view is noted for the form in which that client gets its later views.

**Test.** `a_follower_that_asks_again_in_the_later_form_gets_true_inventories`, in `stories/changed_fields.rs`.
