# Machines that are short of cores

**Problem.** On 64 one-core machines, requests were refused from 5,000 events a second each, where the goal was 20,000. The mean machine still had a fifth of its core idle.
A packet costs such a machine about 0.25 ms, and hosts differ twofold.

**Cause.** A full machine lengthened its beat, but that could not save it, for two reasons.

1. It also pays for each packet that *arrives*. Quicker neighbours kept their own beats, and a busy client sent every 2 ms to a machine that read every 16.
2. The period stopped at 16 ms. By our estimate, one beat's packets and turns take about 13 of those on a slow host.

**Choice.** Every packet already names its sender's period. A switch now *rests* a link, and a client its rounds, so that a machine gets about one packet from each in each of its beats.
That does nothing at periods of 3 ms or less. And a full machine now gives turns and packets a sixteenth of its time, up to a period of 32 ms. A round trip can take three periods, so a longer one would endanger leases.

## On 64 separate one-core machines

The standard mix with TLS, on 320,000 objects. Each cell is one run of 6 s: errors in percent, then the worst stream's median in ms, and the packets that a machine sent in a second. No answer was wrong.
Builds had no link-time optimisation. "Before" is `ffeeafc5`. The other two add only this page's changes, [the housed port](cost-of-a-turn.md) and [some to beacons](beacons.md#ties-ticks-and-gathering).

| Nodes on each | Events/s for each | Before | With rests | With rests and 32 ms |
|---|---|---|---|---|
| 1 | 5,000 | 0.11; 89; 2,376 | 0.04; 78; 2,490 | **0**; 80; 2,333 |
| 1 | 10,000 | 0.24; 114; 2,101 | 0.07; 102; 2,195 | **0**; 110; 1,953 |
| 1 | 15,000 | 3.4; 144; 2,026 | 2.4; 148; 1,973 | 1.2; 157; 1,723 |
| 1 | 20,000 | 9.5; 181; 2,060 | 5.6; 154; 2,029 | 1.8; 191; 1,779 |
| 2 | 5,000 | 0.72; 129; 1,812 | 0.16; 112; 1,901 | 0.03; 117; 1,755 |
| 2 | 10,000 | 8.0; 215; 1,491 | 2.8; 155; 1,729 | 1.3; 172; 1,457 |
| 2 | 15,000 | 19.6; 246; 1,628 | 11.3; 216; 1,611 | 7.4; 229; 1,328 |
| 2 | 20,000 | 26.8; 299; 1,632 | 17.2; 228; 1,606 | 10.8; 244; 1,313 |

The mean machine still beat 121 times a second at 20,000, so we took the refusals to come from a few that are slow or have crowded regions. Those reached their longest beat only with no idle time left.
A machine now counts as full at a tenth idle. Another 64 machines, of one node each, ran that twice. Both new builds also had that day's other work on the core.

| Events/s for each | 7cc21189 | With rests and 32 ms | **And full at a tenth idle** |
|---|---|---|---|
| 100 | 0; 43; 3,000 and 0; 43; 3,004 | 0; 34; 2,249 and 0; 32; 2,307 | 0; 29; 2,279 and 0; 34; 2,256 |
| 15,000 | 0.12; 134; 1,943 and 0.85; 135; 1,900 | 1.0; 127; 1,872 and 0.10; 128; 1,999 | 0.06; 140; 1,734 and 0.51; 155; 1,720 |
| 20,000 | 5.6; 170; 1,837 and 11.0; 166; 1,848 | 0.47; 145; 1,730 and 0.63; 155; 1,739 | 0; 155; 1,670 and 0.37; 167; 1,652 |

It had fewer errors in three pairs of four, for medians about a tenth longer. **The goal of under 0.1% at 20,000 was met in one run of two,** and never with two nodes on a core. No run was near a p99 of 50 ms.
Full machines of eight cores also beat up to 2.4 times as slowly as before, which was not measured.

The price is that a client of such machines waits up to 512 ms, and not 256, before it asks who owns a silent shard. A new owner still announces itself.

## A third of the packets at 100 events a second

This was not reached, and we see no way to it but longer waits. Such a machine sends about 2,270, against the release's 3,000. Nearly every bundle has a packet to itself, and an event needs about 15:
two paths in, two out, and three followers' echoes. Sending 1,000 on 15 links means a period near 15 ms, and a purchase of over 100 ms. Holding back the second path or the third follower would let a paused machine delay bystanders.
