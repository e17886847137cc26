# Bug 351: a returning node's copies waited for other members' snapshots

## How it showed

`harness local --extras throng --mix purchases --kinds calm,kill,blackout --hold-s 30 --seed 2 --rounds 3`, on three cores, broke `progress`:
a killed node was not ready a minute after its restart. On five cores it took 24 s.

## Cause

A trial build logged each snapshot's sending. The node needed 16 copies of about 37 MB, seven of them from one owner. Each crossed in about 0.8 s, but an owner began
one only every 2 to 5 s. It also sent each file to the two members that were up to date, through the small window for routine snapshots. And a node encodes
nothing more for sending while 32 MiB are on their way.

A first guess was that routine snapshots filled the receiver's room. That trace showed each copy admitted within 210 ms.

With that mended, three cores took 18 s where they had taken 35. But on a busier machine the same case took 62 s, and a second trace showed another cause.
A copy waited up to 11 s for its turn, and what was logged meanwhile then came as a ration, at 1 MB a second. The last copies were 20 s old before the node was ready.

## Fix

A snapshot that a member waits for goes to that member alone (`group/snapshots.rs`). Copies already came before routine snapshots, so they now follow each other.
The entries after a copy are not rationed (`group/catching_up.rs`). They go 1.5 MB at a time, as for a member that the quorum needs.

Routine snapshots can still take the receiver's room first. That delayed one copy by 6 s. With both changes the case took 46 s on the busy machine, in one run of a debug build.

## Tests

`a_copy_for_a_returning_member_is_sent_to_no_other` and `what_was_logged_while_a_copy_waited_follows_it_at_once`, in `crates/log/tests/log/members.rs`. A test of the whole delay needs states of over 32 MiB, and took 80 s.

## Cost

The other members need a snapshot of their own later, so an owner encodes up to one more for each copy.
A backlog after a copy shares the line with live entries at full speed. What that does to latency during a rebuild was not measured.

## Independent review

In the log's simulator, one member was killed and started 40 times, 0.3 to 2 s apart, under load that outran the owner's backlog. The other followers' folders stayed at
10 files or fewer. They ask for a snapshot at every tick, and make their own if none comes.

On real processes, a node on an empty folder was sent 20 MB over a line of 30 Mbit/s, while clients wrote about 0.9 MB a second. It was ready after 10 s with the ration and 9 s without,
in one run each. No write failed, and the 99th percentile was 23 ms and 19 ms. Those backlogs were small.
