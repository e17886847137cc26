# Rolling upgrades

Every release up to 7cc21189 needed all nodes stopped at once, and the first upgraded node could not go back. On one build, a rolling restart had stalled writes for 0.1 s, and a full one for 3.7 s.
All four releases printed 0.1.0, and no node said what it ran.

## What two builds must agree on

| What | Why | What notices a change |
|---|---|---|
| Messages, packets and openings | Postcard names no fields | Recorded types, and digests of hand-written codecs |
| Entries and snapshots, and their meaning | Any member may replay any owner's log | The same, and the ledgers that released folders make |
| Bytecode, notes, builtins, errors' words and the order of `pairs` | A handler may be replayed by the other build | A sample script's results and notes |
| Hashes and signatures | Slots, keys, footprints and tokens are compared across nodes | A digest of each function that hashes or signs |
| Limits, budgets and leases | One build must accept what the other allowed | Recorded constants |
| The founding map and the grid's shape | Each node works them out alone | Their digests |
| Backups | Going back may mean a restore | Recorded types, and a real restore |
| Whatever clients get | Game servers outlast the finish | Recorded types, and a real older client |

## Choices

**One number, and formats that only add.** A version agreed for each link would not do, since switches pass frames on unread, one multicast has many receivers, and followers store entries as bytes.
With one number for the world, nodes still hear of a change at different moments. That is harmless if old bytes keep their meaning, so only writers look at the number.
Tagged fields would have made adding one easier. They were not built, since they cost bytes in every message and say nothing about meaning.

**The map alone is not enough.** The design had the format only in the map. But a node saves its map on another thread, and may get it late. So a follower could log new entries, lose power, and let an older build in.
The world's id already ends each frame and has a record in the log, so the format goes with it, for two bytes a frame. A story holds back the map to show this case.

**The survey asks switches too.** On a machine with several nodes the switch is a process of its own, which an operator can easily leave running.

**A folder of 7cc21189 opens in the older format.** Were it to take the newest, an old copy of one folder could finish a later upgrade just by being started.
So operators who come from 7cc21189 run `upgrade finish` once, and a test on real processes can do the same with a single build. Format 6 itself was never released.

**The record is read from the sources.** Tracing types through serde, or keeping golden bytes for each, needs a list that someone must extend. Many of the types are private, and a dozen have their own decoders.
`syn` finds them all, in about a second. The price is that a renaming needs a line of explanation. The record cannot tell whether an explanation is true, so `scripts/test` also rolls from the last release.

**The commit is known only to the program's crate,** so a new commit rebuilds that one alone.

## What went wrong

- The format was first one unchecked byte. The fuzzer of frames garbled it, and the node stopped for a format that no one had. Another value would have finished an upgrade. It now has a check byte.
- A record with a right checksum that could not be decoded counted as damage. An older build would have set a newer one's whole log aside. It now refuses to start.
- A switch's counters reach its nodes in postcard, so a later release must send new ones behind the answer. JSON was written for that and dropped, since it would itself have broken the roll from format 6.

## Format 7

It is the proof's real change. An update no longer spells out the operator's name or a version that equals its revision, and a run of one session's outcomes in an entry names the session once.
The two were measured only together. Both builds ran the standard mix side by side on three busy cores, without LTO: four nodes, 40,000 requests a second for 5 s, eight pairs.

| | fa863d0e | 83390479 |
|---|---|---|
| Bytes that switches send for each request | 250 to 257 | 231 to 242 |
| Answers a second for each core | 36,400 to 49,300 | 36,700 to 48,200 |

So it saves 6% of the traffic, and no CPU. It was behind in seven pairs of the eight, by 2 to 8%. A pair of 15 s under `perf` differed by 1%, with no function to blame, while the unchanged driver took 2% more too.
Whether a small cost is real was not settled.

## The runs

`scripts/check-rolling fa863d0e 83390479`, given as built programs, with eight nodes on four machines and three shared cores. The older build's `bench` was attached throughout.
Two machines were upgraded, one went back, and all were upgraded and finished. Each was then restarted once more, so that the audit read logs of both formats.

| Builds | Requests a second | Objects | Seconds | Failed | Wrong | p99 | Slowest |
|---|---|---|---|---|---|---|---|
| Debug | 3,000 | 20,000 | 60 | 0 | 0 | 37 ms | 139 ms |
| Release | 30,000 | 200,000 | 85 | 0 | 0 | 59 ms | 168 ms |

Items were conserved, 40 handlers that slept across the builds ended rightly, and the older build restored a backup that the newer took half way.
After the finish, the older build refused within 0.06 s: on its folder, which it left as it was, on an empty one, as a joiner and as a switch.

A debug build from 35 minutes of commits later also rolled from fa863d0e, with no failure at 4,000 requests a second.

| Planted mistake | Caught by |
|---|---|
| Format 7 is written before the finish | The script, after two machines; and a story |
| A running node ignores a later format | A story |
| Two fields of a message change places; a new variant; an effect applies otherwise | The record, and then its comparison with a pretended release |

About one seed in ten now upgrades during its storm. There both builds are the same code, so that tests the change of format under faults, and not an older reader.
