# Writing the log

**Problem.** Each turn woke a thread that wrote and synced the log, and that thread then woke the core. A prototype in which the core submitted the
write by kernel AIO saved 14 to 15% of the nodes' CPU. It had not met a slow disk, a power cut or a failover.

All runs are on AMD EPYC virtual machines with Linux 7.3 and ext4, whose disks need a flush after each write. Builds had no link-time optimisation.

## Who starts the write

A small program wrote 16 KiB every 2 ms over a zeroed file, on idle machines. CPU is in µs for each write, in two runs, and includes 27 and 48 for the sleep.
For the last column the file system had a journal, another process kept syncing, and the disk allowed 100 operations a second.

| Way | The process's CPU | Kernel threads' | The process's sleeps | Longest call to submit, slow disk |
|---|---|---|---|---|
| A thread, with `fdatasync` | 143, 245 | 18, 29 | 5.6 | Not run |
| A thread, with `O_DIRECT` and `O_DSYNC` | 151, 218 | 20, 26 | 5.6 | Not run |
| io_uring, buffered | 194, 231 | 23, 23 | 5.6 | Not run |
| AIO, direct | 108, 92 | 102, 75 | 2 | **97 ms** |
| The same with `RWF_NOWAIT` | 125, 125 | 98, 101 | 2 | **96 ms** |
| io_uring, direct, inline | 93, 91 | 93, 96 | 2 | **92 ms** |
| **io_uring, direct, with `IOSQE_ASYNC`** | 117, 139 | 82, 91 | 3 | 0.1 ms |

- **A write that the core starts can block it,** whatever flags promise. It did so only with a journal, so we take the cause to be the update of the
  file's time. That rules out AIO, which has no other way, though Docker allows it and refuses io_uring. We also found no well-kept Rust library for it.
- **Much of the saving only moves.** A kernel thread now does the flush, and no process is charged for that.

Commit `d0a1ec5` has the rivals in the product. On a slightly earlier build of it, eight nodes ran the standard mix on six cores of each of four machines, twice for each way, in turn.
These are means of eight runs, in µs for each event. Single runs differ by up to 30%, so the last two rows cannot be told apart.

| Way | At 100,000 a second | With kernel threads | p99, ms | At 8,000 a second | With kernel threads |
|---|---|---|---|---|---|
| The thread | 31.3 | 32.0 | 48 | 200 | 208 |
| **io_uring with a worker** | 29.2 | 30.5 | 55 | 170 | 189 |
| io_uring inline | 28.9 | 30.2 | 46 | 166 | 185 |

So the gain is about 5% under load and 9% at a light one, or 7 and 15% if only processes count. The machine's context switches fell by 7 to 11%. Two runs on another
host, at 200,000 a second, gave 27.3 and 27.6 µs against 26.5 and 25.5. On a loop device there was no gain. In that build a segment's second frame could
wait behind the reading back, below. With that mended, the usual p99 on four machines was 40 and 40 ms, against the thread's 39 and 43.
A disk that needs no flush should gain more, and we had none to try.

We use the `io-uring` crate. Its one unsafe call needs the buffer to outlive the write, so the buffer is never freed. The ring also holds the folder's lock.
Otherwise a killed node's last write could land after its successor had read the log.

## Torn blocks

A frame used to begin in the block where the last one ended. The manual assumed that a power cut leaves synced bytes alone even there, and so did the simulator's disk.
That disk now garbles whole sectors. 600 seeds still passed, since a shard survives one such loss, but a story that compares the synced bytes failed in its third round.

| Option | Outcome |
|---|---|
| Write the last block again, as the prototype did | One torn block can lose acknowledged entries, and looks like a harmless torn tail |
| Leave a gap after each frame | Not built. It needs a new format |
| **End each frame with zeros, inside its length and checksum** | Old and new frames read alike. The disk writes no more blocks than before, but segments fill sooner, by 2 KiB for each write |

Four machines with two nodes each took 30,000 purchases a second for a minute, and one machine refused io_uring. All four lost power four times, and one once more.
No answer was wrong, items were conserved, and no node found damage. One disk was then held to 10 operations a second for 7 s. Its nodes' longest turn was 9 ms, its
shards had moved within 0.8 s, and other requests waited 174 ms at most. Those power cuts keep every direct write and tear no block. So the flush is shown only by
the devices' counts, and torn blocks only by the simulator and by a test that garbles real files.

## Failover

Direct writes leave the log out of the page cache, and a takeover reads the log. On the same machines, with a million objects at 100,000 events a second, one machine stopped:

| Build | Longest wait in two runs, ms |
|---|---|
| `76422ca` | 441, 422 |
| The thread | 443, 428 |
| io_uring | 517, 545 |
| **io_uring, and each closed segment is read back** | 449, 434 |

Reading back takes 0.3 to 0.5% of the CPU. The open segment stays cold, so a load now asks for all of it at once, and not for one record after another.
With that and the smaller patches below, one host gave 422 ms against `76422ca`'s 425, and after half a minute of load, 428 against 478.

**A scare.** That longer run had a p99 of 113 to 290 ms for seven seconds before its fault, on a host whose disk was shared with builds. We have not found the cause.
The ring also looked worse than the thread when the two ran side by side, with a usual p99 of about 53 ms against 43. But it had the core that takes the disk's interrupts. With the
cores swapped it had 39 ms, and the thread 50.

## What else the log costs

Shares of all server CPU, from one profile each of eight nodes working to a beat.

| Part | Mix at 200,000 a second | Purchases at 80,000 |
|---|---|---|
| The ring's workers | 3.8% | 3.8% |
| Snapshots: encoding, the check, and saving them | 3.2% | 2.1% |
| The log's own code, raft-rs and checksums, on owners and followers | 2.8% | 3.0% |
| Page faults on all threads, over half of them for snapshots | 0.7% | 0.6% |

No function in the third row took over 0.3%, so raft-rs stays. About a third of a snapshot's cost on the mix is decoding it as a check, which we keep.

**Bytes were the larger lever,** since each is also sent three times. A state of up to 128 bytes more than its change was logged whole, so that the owner need not patch it twice.
The owner now keeps the result beside the patch. The mix logs 44 bytes for each event on each copy, where it was 54. Compressing whole frames with zlib left 41% of them. That was not built:
it would have to work on single entries to spare the network, and those are small.
