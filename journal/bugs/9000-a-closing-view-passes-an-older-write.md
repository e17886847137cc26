# Bug 9000: a closing view passed an older handler's last write

**Fixed.** Version 0.3.0 has the same code.

**How it showed.** Seed 183 found no order for two handlers of a guild. One moved a count from one object to another, and let go for its second write. The other viewed the first object, made a call, and ended with a view of the second.
It saw half of the move, since that write had not landed.

**Cause.** A read waits for its object's open letters to the same target. A handler that had let go was exempt, so that younger letters could not keep it waiting. That left out older letters too.

**Fix.** Such a view waits for the letters of older ranks. A handler remembers its rank when it gives that up for its closing views. After a failover it waits once for all letters that are out.
A view of one of its own callers does not wait, since that caller may be what keeps the older letter out.

**Test.** `a_closing_view_waits_for_an_older_handlers_last_write`, among the stories of `reaches.rs`.
