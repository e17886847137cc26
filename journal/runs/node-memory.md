# A node's memory over an hour

## The problem

A node with 200,000 objects is to stay under 200 MB for an hour. No one had run one for so long, and a shorter run had crept for no known cause.

## The runs

Four nodes held 800,000 objects, and each took 10,000 events of the standard mix a second. The machine was overloaded by other work,
so they stalled often, and 0.7% of the first run's requests failed. No answer of it was wrong. Neither build had link-time optimisation.

```sh
lanternfall bench workloads/world --cluster cluster.json --objects 800000 --rate 40000 --seconds 3600
```

Resident MB, over the four nodes. The peak is the kernel's `VmHWM`.

| Minutes | `749d731`: medians | Peaks so far | Just before `0101425`: medians | Peaks so far |
|---|---|---|---|---|
| 5 to 10 | 140 to 147, from the start | 166 to 171 | 135 to 139 | 150 to 155 |
| 15 to 20 | 157 to 168, from minute 10 | 183 to 195 | 144 to 148 | 162 to 165 |
| 20 to 30 | 167 to 181 | 184 to **201** | 151 to 159, to minute 25 | 163 to 174 |
| 50 to 60 | 173 to 185 | 187 to **201** | not run | |

The first build missed the goal by 1 MB. Its memory rose for 20 minutes, and then by 3 to 7 MB in 40.

## Where it goes

A heap profile after 80 s had 80 MB alive: 28 in the table of objects, 11 in their values, 4 in the places of log entries, and the rest in small parts.
The program's own pages are another 21.

- Some growth is bounded but slow. The rings of transfers fill to 8 MB, and each buyer's inventory grows with its first apple.
- Three pauses of 2 s left about 10 MB more alive, in sessions, the grid's queues and spare handlers. Those keep their room, up to a bound.
- In each run, all four nodes rose by about 10 MB near the twentieth minute, and stayed there. That step was not traced.
- The peaks are snapshots. Each is encoded, decoded as a check, and freed, and the allocator kept what was freed for a second.

## Options

Each ran once for 50 s, all at the same moment. Figures are anonymous MB, except the peak.

| Option | Median | Peak | CPU for each event, µs |
|---|---|---|---|
| mimalloc as it was | 104 | 148 | 34.8 |
| It returns freed memory after 100 ms | 99 | 138 | 34.8 |
| At once | 94 | 129 | 35.0 |
| It keeps no full pages, and takes over others' | 107 | 160 | 35.0 |
| jemalloc, on an earlier build | 90 | 122 | not comparable |

A node now returns freed memory **after 10 ms** (`f4147a7`), so that one turn's buffers are still there for the next. Under the mix that saved
12 to 14% of the memory. In eleven pairs of runs the CPU changed by -2.4 to +1.8%. In the five that recorded it, the worst stream's p99 was higher four times:
by 2, 2 and 7 ms, and by 64 in a run that a stall spoilt. jemalloc would mean a second C build and a new set of unknowns, for a few MB more.
