# Both paths, or the second on silence

**Problem.** Past 32 machines, most bundles pass through a third machine, and every client's pass through one of its two.
When that machine is paused, nothing tells its neighbours. Promise 5 says that those who only pass through must not notice.

**Choice.** Every bundle takes both paths, and the first copy counts. Commit 008ae4a has both designs, behind `--paths`.
Large bundles of streams have since become [an exception](bytes-and-bundles.md).

| Design | How it works |
|---|---|
| Both | Row-first and column-first at once. Acknowledgements wait up to 20 ms for a bundle to ride on, and are missed after 100 ms. |
| On silence | One path. Acknowledgements wait 4 ms. One that is later than the channel's smoothed round trip and four deviations, and 16 ms at least, moves the channel to the other path and sends everything again. |

Where two machines have a direct link, both designs use only that.

## On 64 four-core machines

An 8 × 8 grid with TLS, the standard mix on two million objects, and 35 clients on five more machines. One run of 8 to 16 s
for each row. No request failed, and no answer was wrong. The machines are virtual and their speeds differ.

| Load | Design | Switches, cores | All servers, cores | Packets/s | Worst stream's p50, p99 | Late acknowledgements |
|---|---|---|---|---|---|---|
| 128 nodes, 1.28M/s | Both | 14.3 | 69.3 | 9,060 | 43, 83 | 10 |
| | On silence | 13.7 | 68.3 | 9,130 | 43, 60 | 2,144 |
| 192 nodes, 1.92M/s | Both | 15.8 | 91.1 | 9,060 | 51, 91 | 6 |
| | On silence | 15.4 | 90.0 | 9,110 | 50, 87 | 7,139 |
| The same, each node kept to one core | Both | 16.0 | 87.6 | 9,070 | 48, 77 | 0 |
| | On silence | 15.4 | 87.0 | 9,060 | 48, 83 | 6,414 |

Then one machine was paused for 4 s, at 1.28 million a second. The bystanders are the requests that named none of its objects.

| Design | Bystanders' worst p99 in each second: before; in the pause; on its return | Their longest wait | Anyone's |
|---|---|---|---|
| Both | 61 to 74; 71 to 74; 99 | 211 ms | 426 ms |
| On silence | 55 to 60; 62 to 84; 215 | 421 ms | 421 ms |

## What was learnt

- **The guess that a second path would double a switch's work was wrong.** It costs 3 to 4% of the switch and about 1% of the
  machine, because a switch's time goes on system calls and wake-ups, which a second copy does not add.
- **Silence is a poor signal on virtual machines.** Up to 600 channels a second timed out with nothing wrong, and each then sent
  everything twice anyway.
- The first pair of runs seemed to show that one path has the shorter tail. The next two pairs did not, and single runs of one design differ by as much.
- In the crate's own test, on exact wires, a paused hop cost under 5 ms with both paths and under 40 ms on silence.

The bytes do double. A network that charges for bytes between zones might prefer the other design; it was not measured there.
