# Answers that rest on leases

An answer that logs nothing waits for two followers to confirm its owner, since [a pause can be hidden](bugs/34-hidden-pause.md) from the clock that a lease runs on. So ten cold reads take [two round trips](confirming-beside.md): the fetches, and the reader's own confirmation.

`--clocks-count-pauses` is the operator's word that no pause is hidden. An owner that holds its lease then counts as confirmed at once, and a reader polls no followers. An owner with no lease asks as before. Nothing leaves before it is saved.

It is off by default, because nothing can check that word, and a wrong one lets a deposed owner answer a fresh read.

## All or none

A node takes another's answer to a fetch without knowing what it rested on. So one node with the option would make every node's reads rest on its clock.

| Option | Verdict |
|---|---|
| It takes effect once every node reports it | A node that restarts without it would rely on leases until the others heard |
| It is part of the map | The map cannot know what a machine is, and an old map would be believed |
| Switches refuse machines and nodes that disagree | Chosen. Nothing passes between the two kinds, 0.3.0 is refused too, and the price is a stop of the whole cluster to change it. |

## Runs

`workloads/cold` on four real nodes, 40 ms apart, at 300 events a second:

| | p50, ms | p99, ms |
|---|---|---|
| Without the option | 83 | 90 |
| With it | 41 | 47 |

About one seed of the simulator in seven has the option, and then freezes no machine with its clock. 14 of the 100 seeds from 8100000 had it, and held.

The planted mistake was to confirm an owner that has no lease, which `an_owner_that_trusts_its_clock_is_confirmed_at_once_but_only_while_it_holds_its_lease` finds.
A false word went unseen: 101 seeds that had the option and drew freezes all the same broke no promise. So the seeds seldom make a frozen owner answer before it hears of its successor, and show little about that danger.

The history check's cluster `leases` has the option, on real processes, and held at seed 8600. The planted mistake was an owner that takes its lease to last five seconds. `bounded-age`, `versions-for-scripts` and the background load then each found stale reads.
