# Bug 1500: the fault test failed now and then on a sword that no backup held

**Found by** CI: `every_promise_holds_through_every_kind_of_fault` said "an error with no cause".

**Cause.** The checker was wrong. A sword was forged after a backup's cut, and melted before the backup ended. The melt was resent to the restored world, which never had that serial and rightly said `insufficient`.

**Fix.** A restored run's record now lists the swords that the backup's file does not name. `progress` takes `insufficient` for those alone. `goods` newly objects if the restored world melts one, unless the answer is from before the backup. A sword whose sale was acknowledged before the backup must still be held or melted.
Looking only at the knights' items was rejected, since a sword can be in a trade at the cut.

**Test.** `a_restored_world_lacks_just_the_swords_that_were_forged_after_its_backup`. **Cost.** None.
