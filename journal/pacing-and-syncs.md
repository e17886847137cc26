# Pacing and syncs

On 16 nodes the standard mix breaks its 50 ms limit well before the nodes run out of CPU. The median stays near 10 ms while
a few seconds have waits of 100 to 300 ms. All figures are from 32-core EPYC virtual machines with one disk for all nodes.
Their hosts differed by 20% and sometimes withheld CPU, so only runs that alternate on one machine are compared.

## Finding the cause

A trial build noted every phase of a turn, and every disk job, that took over 6 ms. On a quiet host the longest phase was 8 ms
under the standard mix and 15 ms under purchases. Commit syncs took up to 14 and 29 ms, and 48 ms on a busy host, on many nodes in
the same tenth of a second. Meanwhile each node ran two to four snapshots or zeroings a second, of up to 44 to 127 ms. A
script's remote write waits for several syncs in a row, so its stream is the first to break the limit.

## What was tried

| Change | Result | Kept |
|---|---|---|
| A longer gap between turns | 4 ms instead of 2 saves 15% of the CPU, but a purchase's p99 passes 50 ms. See [event-loop.md](event-loop.md) | No |
| 32 spare segments instead of 2 | The worst p99 fell by about 45% in each of three pairs. See [log-on-disk.md](log-on-disk.md) | Yes |
| Snapshot thresholds staggered by up to 47%, by shard and seat | At 500,000 events a second, p99 was 116, 117 and 91 ms before, and 138, 147 and 83 ms after | No |
| Full link-time optimisation in one unit | 42,242, 45,298 and 45,832 answers a second for each core, against 40,432, 40,913 and 42,447. Key checks: +7%, +6%, -6%. A clean build takes 293 s instead of 111 | Yes |

**A wrong guess:** a shard's four members reach their snapshot threshold on the same entry, which looked like the reason that
syncs stall together. Staggering them changed nothing that could be measured.

The spikes remained, and we took the disk to be their cause. A later trace that also counted CPU time found bursts of
snapshots taking the cores: see [snapshot-pacing.md](snapshot-pacing.md).
