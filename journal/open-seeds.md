# Open seeds

The goal is 200,000 new seeds with no failure under the strict checkers. Each sweep's failures were traced and mended before the next.

| Build | Seeds | Failed |
|---|---|---|
| 06f4687 | About 1,000, from 20000 | 13 |
| 6e5a4ce | 24,000, from 1000000 | 65 |
| 5ae4323 | At least 187,500, from 3000000. Two of 32 machines ran out of time before their last seeds | 35 |

A seed replays only on its own build, so trace these on 5ae4323. None is traced yet.

## Possibly wrong answers

| Checker | Seeds | What it found |
|---|---|---|
| `age` | 3005134, 3071443 | A fresh read lacked a version that was known 1 and 8 ms before. In the first, a turn ran again and read inside `world.all`. |
| `order` | 3007526, 3139747 | An event passed its client's earlier write, and a write passed an earlier event. |
| `follows` | 3128032 | A follower was left two versions behind. |
| `serial` | 3019853, 3073606 | A shop was destroyed in the middle of another handler's stretch. |
| `serial` | 3016986, 3048989, 3151472, 3189668 | No order explains a shortage of items, or a refused `world.destroy`. The first is after a restore. |
| `serial` | 3042029, 3090019, 3093183 | No order explains a count, the final state, or a read. |

## Waits and refusals

| Checker | Seeds | What it found |
|---|---|---|
| `errors` | 3010371, 3046506, 3047401, 3048587, 3049591, 3058453, 3093722, 3097971, 3103994, 3122540, 3130873, 3141775, 3179046, 3184225, 3191720, 3197641 | A call gave up on a claim, and the record shows no rival that explains it. |
| `errors` | 3040501 | An event timed out long after healing. |
| `service` | 3069801, 3130627 | A call timed out in a calm run. |
| `phase`, `progress` | 3093349, 3158663 | A request was refused for a full log, and a deploy timed out, after healing. |

## Checkers that are still too lenient

- With little room for unheard answers, any request may time out behind its client's earlier one. Nothing checks that the session was full.
- Nothing checks the order in which a shop serves its visits, so a starved one may time out.
- No seed fails if every handler is given code ahead. Only the stories of claims catch that.
