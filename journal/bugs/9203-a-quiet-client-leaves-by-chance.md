# Bug 9203: a quiet client left a healthy machine by chance

**How it showed.** A change of the director's timing made one of 2,000 clients, which each read once a second, replace a link to a machine that was only busy. No request failed.

**Cause.** A client leaves a machine after three slow looks in a row. A busy client's look is the mean of many round trips, but a quiet one's is a single one, which depends on where in the beat it falls.

**Fix.** A client whose looks come late needs six.

**Test.** `a_crowd_of_quiet_clients_is_served_by_small_machines`, in `crates/sim/tests/stories/ways.rs`.
