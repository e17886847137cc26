# Bug 1410: a node served a suspended creator

**Found by** a tester of roles.

**How it showed.** A switch restarted as a suspension spread, and the director then died. That switch's node made sales for 3 s more.

**Cause.** A node doubted its list only after a second of silence. After a reset it only reported to the director.

**The fix.** A node that loses its switch doubts its list. One that loses frames from the director asks its peers at once.

**Tests.** `a_node_whose_switch_restarts_checks_no_token_until_it_has_asked_for_the_list` in `stories/tokens.rs`.

**Cost.** After its switch restarts, a node takes no token for one round trip.
