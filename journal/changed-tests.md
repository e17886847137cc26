# Tests and checkers that changed with the fixes

A fix may not weaken the test that it has to pass. So an independent review read the difference between release 62b93f0 and the fixed code for every
test and checker that the release had, and the changes that were reported of newer ones. It wrote none of them, and judged by reading. Of three later changes to new tests, another review found the console's red, blue, red,
which takes one more press, strict enough for "never an old answer as a new success". A third judged the other two, and the loss of `check_ahead`, as follows.

## Less strict, and to be made stricter

Times are simulated, on 3da40e6 and on the release.

| Change | What is no longer required | What it needs |
|---|---|---|
| `19-callees` allows 120 ms in place of 50, since 471b907, which also added the wait | That a callee which is cut off delays no other call of its caller's object. The same client's next call takes 54 ms, or 104 ms if sent at once. The release takes 3 or 4 ms | The old bound as a marked test, and a known issue (bug 380). The bound that passes should be 60 ms, since 120 would let the wait of 100 ms grow to 165 |
| `62-count` accepts `timeout` from a count after an effect, since 3667f7e | That this count returns with no fault. It times out after 2,002 ms, as in the release. The case also lost its later trade and the check that every payment succeeds, and it allows 3.3 s for a timeout of 2 s | The old case as a marked test, and bug 62 listed as partly fixed. The case that passes should check the payments, which do all succeed, and end within 2,050 ms |
| The simulator's `check_ahead` is gone | That a claim covers no more code than lies ahead | A seeded check that the shapes which the manual runs side by side do not take the gate alone |

`check_ahead` objected only to claims that were too wide, so no promise about answers rested on it. `serial` judges those that are too narrow.
The promise of isolation (P21) is checked less well without it. `isolation` judges who waits for whom only in runs with a failed node, and takes a handler with a `pcall` or a closure
to clash with every other. `service` judges only requests that were not served, and lets any rival's work excuse a timeout. So a needless wait that ends in time, in a calm run, fails no seed.
Only fixed examples would show it: those that run side by side in `19-styles`, `19-callees` and the stories' `claims.rs`.

## Less strict

| Change | What is no longer required | Why it stands |
|---|---|---|
| A start whose callee pays and then fails is tested as paid once and closed | That it also starts once the fault has healed | Only a second call could answer it, and that would pay again. It stays closed until a deploy: a part of bug 60 |
| `serial`'s `would_lose_update` | No `conflict` for a write after a view of the shop itself | The rule requires that conflict, if a rival changed the path during a sleep. The model also checks such writes now |
| `serial`'s windows | That a stretch with changes stands at its call back's place in the book | No promise names that place. The stretch is still whole, and every value and real time must fit |
| The simulator's `errors` | No `denied` for an offer from a bare name that a creator may have made | That is bug 39's rule. `access` now requires that such a trade does not happen |

## As strict, with a setting that is not the default

| Tests | Setting | The default is tested by |
|---|---|---|
| The log's `guards.rs`, and one story of `resends.rs` | `trust_disk`: no wait of 30 s for a fourth member (bug 11). Limits, timing and seeds are the same | `two_disks.rs`, and the random faults, which keep the wait |
| `lines.rs`, and three stories of `order.rs` | `line_patience` of 1 s, not 50 ms (bug 90), since they hold a verdict back for 100 ms | `needs.rs`, and every seed's `order` |

Both settings stand for costs. Three members that have restarted no longer serve at once, and a burn no longer waits for a slow verdict.

## As strict or stricter

| Tests | Change |
|---|---|
| Four stories of `claims.rs`, two of `redelivery.rs`, one each of `overload.rs` and `quotas.rs`, and one of the console | They asserted a bug (24, 8, 84, 85 and 74), and now assert the right result |
| `serial` | Circles excuse no `conflict`, an answered call back is always inside its cause, no rival may destroy amid a stretch, and a search that gives up fails. It draws more shapes, so seeds have other handlers |
| The simulator's `isolation`, `service` and `errors` | Starved trades, full sessions and waiting callees excuse nothing, a burn's line only 50 ms, and a failed trade only its own items |
| The simulator's runs | Restores go through the real file. The world must come to rest a second time before it is read |
| The fault harness | No backup is passed over, and each must be one moment of the world |
| `resends.rs`, a run of gaps | It fills the session with open requests, since one slow request no longer does. Both bounds are the same |
| `offers.rs` | Six stories went with the path that they tested, and the seventh has two more delays |
| `begin_holder` in `claims.rs`; `entries.rs`; `whole_restores.rs` | Only their set-up changed |
| The writer of releases' fixtures | It no longer requires a write to wait behind a send, which only 76422ca made it do. The readers' checks are the same |
