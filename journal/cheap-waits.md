# Cheap waits

## `world.all` was quadratic

Each receipt began a turn, and each turn logged all of the handler's open waits. It also walked them for the alarm, the charges, the timeline and the footprint. So 1,000 calls moved 61 MB.

| Change | Instructions for each of 1,000 calls, on all nodes |
|---|---|
| Before | 1,334,000 |
| The receipts that are next in the queue run in one piece of work. Its one record names only the waits that began or ended. | 137,500 |
| The piece's waits move to the end of the list first, so that taking one moves no others. The engine finds a new call's branch by a binary search. | 76,800 |
| A turn that only takes its receipt keeps its claim, and is not judged by the gate | 52,500 |

The second figure is too high, since callgrind counts each byte of a long copy. The last row includes other work of the same hour.

On four real nodes, in quick builds, with the driver on the same four cores of an overloaded host and the logs in memory. Each is one run of three seconds, and CPU includes the idle cluster's.

| Calls in `world.all`, and events a second | Bytes for a call, before and after | µs for a call, before and after | Median wait in ms, before and after |
|---|---|---|---|
| 10, at 1,000 | 1,499 and 910 | 83 and 83 | 38 and 37 |
| 100, at 20 | 6,407 and 787 | 185 and 87 | 23 and 9 |
| 1,000, at 1 | 60,980 and 775 | 772 and 103 | 1,335 and 56 |
| 1,000, at 10 | 749 after | 38 after | 53 after |

The last two rows give 30 µs for each further call. The goal was 25 µs and 1.5 KB, so the bytes are met and the time is not, on that host.

A piece still walks all the waits a few times. So receipts that come one in each step cost more than receipts that come together, but their records stay small.
A branch that changes its object or makes another call is judged as usual. Until an upgrade is finished, each piece logs all the waits.

Each receipt is still a turn of its own. Giving the engine several answers in one turn was not built: an error would then undo other branches' work, which changes what scripts see.

Seeds log about 13 records of changed waits each, but take two receipts together only once in three seeds. So the story `fan_in` runs 36 mixed branches through a loss of power at ten moments.

## Tails

A *tail* has let go for its write or call, and has only its return left. A good receipt says what it will return, so it ends with no second turn. A failure or a table goes to the script as before.
Seeds end four or five tails each in that way.

The workload is the stream `write-or-call` of `world`, alone, at 50,000 a second.

| Change | Instructions for a write or call |
|---|---|
| Before | 74,731 |
| Tails, a callee with no `Handler`, a record that is encoded with no allocation, and a letter's size from a sum | 70,143 |
| One look-up of a letter's channel, one look at the code after the call, and the turn left where it is built | 68,604 |
| The same, with other work of that hour | 68,800 |
| A short record for a tail, which was not kept | 66,845 |

The goal was 50,000, and it is missed. These figures are from before the log's rounds.

### The record that was not kept

The plan was that a tail logs no suspension, and that its letter names the client's request. That cannot give a new owner the same answers:

- A call to a guessed leaf can be refused, and its handler then starts again. That needs its event and its code.
- A failure is raised by the script, with its line and its stack. That needs its notes.
- Reads of the target must wait for the receipt. That needs its claim.

With those, the letter carries nearly the whole record. So commit 91bd4042, a design that lost, gave a tail a short record and a short row, which anything unusual widened into the whole one.
It saved 1,955 instructions, or 2.8%, on 3% of the mix. It cost a new effect, and a second table that snapshots, cuts, splits and takeovers had to know of. It was measured, and not run through faults.
The whole suspension and its `Finish` cost about 5,000, so no form of this reaches the estimate of 24,000.

### Where a write or call still goes

| Part | Instructions, roughly |
|---|---|
| The log, on four members | 13,000 |
| Encoding and decoding messages between nodes | 7,000 |
| Running the caller and the callee, and collecting their garbage | 9,000 |
| The suspension's record, and its end | 5,000 |
| The gate: the ruling, and the declared letter | 3,400 |
| Posting and removing the letter | 3,500 |
| Keeping the handler: its charges, alarm, scene and timeline | 3,000 |
| Admission, answers and the rest | 25,000 |

A tail that waited as one row, as a sale does, could save most of the gate's and the keeping's share. The gate and its tracers would have to know such rows. That was not built.

## Planted mistakes

| Mistake | Seed | Found by |
|---|---|---|
| A record of changed waits names none that have ended | 6 | The checker `handlers`, after a restore |
| It names none that have begun | One of the first 100 | The invariant that a handler has what its state needs, after a failover |
| A tail ends without taking its receipt | 1 | The checker `readers`: a view went back |
| A tail returns nothing in place of its answer | One of the first 100 | The history, which could not read the answer |
