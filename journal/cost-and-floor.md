# What an event costs, and its floor

Three attempts to double the answers for each core had failed, so release 7cc21189 was measured against a program that does only what cannot be avoided.
That program runs the workloads' scripts in sandboxed Luau, over TCP, with replicas, two-phase commit and four synced copies. It leaves out elections, resends and quotas.
The runs were on 32-core AMD EPYC virtual machines, with thin link-time optimisation, 8 nodes and 4 switches. Times are µs of server CPU for each event.

| Load | 7cc21189 | The floor | The floor with no I/O |
|---|---|---|---|
| The standard mix | 22.4 | 3.8 to 5.0 | 1.5 to 1.9 |
| A read | 11.9 | 2.7 | 1.1 |
| A script's write or call | 57.8 | 9.6 | 2.0 |
| A purchase | 52.5 | 9.1 | 3.1 |

## Why tuning failed

| Layer, in one profile of the mix | µs of 23.1 |
|---|---|
| Switch and grid | 2.99 |
| The nodes' kernel time | 2.62 |
| Sessions and admission | 2.24 |
| The engine; Luau itself | 2.07; 1.67 |
| The log | 1.68 |
| The ledger; the allocator | 1.60; 1.58 |
| Nine others | Under 1.5 each |

No layer has more than 13%, so no single fix can gain much. Beats of 3, 6 and 12 ms gave 22.3, 18.4 and 14.6, which puts a node's step at about 750 µs and an event at 12.
The floor's are 170 and 1.5. Even free events would leave this benchmark at 100,000 a core.

## Prototypes

They ignore resends, shares and preemption, and two overloaded runs lost items, so they only show what can be gained. Each cell is the cost beside unchanged code, as a median of 7 to 14 alternations.

| Change | Mix | Purchase |
|---|---|---|
| One loop for a step's requests | 0.92 | |
| With trades as numbered rows | | 0.67 |
| With Luau's tables filled in place | 0.89 | 0.61 |
| With waits kept in that loop | 0.74 | |
| No earlier copies of objects, alone | 0.97 | 0.89 |
| All of them, and three smaller ones | 0.58 | 0.57 |

The wrong guess was that a fast path would do: it gained 8%, because the few events that leave it cost as much as all that stay. Lazy views, sorting by script, pinned cores and huge pages gained little or nothing.
With one shard a node and four busy nodes, the prototypes reached 6.7 for the mix and 18 for a purchase.

## Other systems

[The page of older figures](runs/figures-to-02a30da1.md#other-systems) has the figures. All three systems deduplicated purchases. Lanternfall had an open-loop load of 25,000 purchases or 200,000 key checks a second.
SpacetimeDB had 2,560 calls in flight, and was built without link-time optimisation, so a release may be faster. TigerBeetle had batches of 4,000, with a purchase as two linked transfers.
