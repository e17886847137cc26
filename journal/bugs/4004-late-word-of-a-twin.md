# Bug 4004: a process heard of its twin long after it had caught up, and a shard waited

**Fixed** where a roll shows the twin. The rest is a wait of [bug 2006](2006-lapses-stop-a-bare-quorum.md). The log's simulator showed it in ten of 100,000 seeds, from 1011242 to 1097311.

In all ten, a first process had run on beyond a cut from its twin, and come back. A node that had met the twin refused it only later, so it went on as if it had restarted. Other members had failed by then, or did before it had caught up, and the shard waited for them.

**Cause.** A node never takes back a boot that it has replaced, and says so only when the two next talk. A process that found a twin on a [roll](../lapses.md) kept its boot id, and greeted its peers to hasten that. A cut lost the greetings.

**Fix.** It takes a new boot id then and there, so later refusals are not of it.

**Left.** If no roll shows it the twin, a bystander's refusal is the first word of it. Nothing is lost, and `status` names the node to start. The simulator excuses a bare quorum from serving after such word. Without that excuse, [about one seed in 4,000 stalls](../lapses.md#long-runs), and one of CI's. It does require that the shard then serves or names a dead member.

| Weighed for the rest | Why not |
|---|---|
| A node forgets the replaced boots of one that shares no shard with it | Its refusal can be all that stops a process that [runs on](2008-two-running-processes.md) beside an old disk |
| The word only makes the proofs lapse | The bystander must then take the same boot back. The copies of scripts rely on a new boot id after any twin, and could not be argued safe without one. |
| Nodes keep greeting all that they have met | The word still comes late after a long cut, and in one traced seed the members died within half a second of the twin |

**Cost.** All of the node's shards catch up again, as they did after the refusal.

**Test.** `a_process_that_has_found_its_twin_on_the_roll_is_refused_by_no_one_later` in `crates/log/tests/log/twins.rs`. The simulator also checks that no node without a twin hears of one.
