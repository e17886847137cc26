//! A change of owner is invisible to a handler, apart from time: at whichever of its calls it comes, the answers are a calm run's.

use crate::world::world_of;
use fastrand::Rng;
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Items, MS, Name, NodeId, Offer, SECOND, format_name};
use lanternfall_sim::cluster::{Crash, event_op};
use lanternfall_sim::{Cluster, Setup};
use serde_json::{Value as Json, json};

const SCRIPT: &str = include_str!("handovers.luau");
const WAYS: [&str; 5] = ["run", "by_call", "by_send", "by_timer", "by_start"];

#[derive(Clone, Copy, Debug)]
struct Handover {
    /// It comes once the handler has made so many calls, and this much later.
    calls: usize,
    delay_us: u64,
    node: NodeId,
    crash: Option<Crash>,
}

/// The handler is the errand's or its child's, on node 1. Its depot is on node 2.
struct Errand {
    cluster: Cluster,
    /// The errand, its child, the depot and the payer.
    ids: [Name; 4],
}

impl Errand {
    fn new(seed: u64, plan: &[&str]) -> Errand {
        let mut cluster = world_of(Setup { seed, witnesses_calls: true, ..Setup::new(5, 1) });
        cluster.deploy("errand", SCRIPT).unwrap();
        let [near, far, payer] = [(1, "near"), (2, "far"), (3, "ada")].map(|(node, name)| cluster.id_on(node, name));
        let ids = [format_name!("{near}:errand"), format_name!("{near}:child"), format_name!("{far}:depot"), payer];
        for id in [&ids[0], &ids[2], &ids[3]] {
            let state = json!({ "depot": ids[2], "n": 0, "mail": "" });
            cluster.create(id, Some("errand"), state, &[("gem", 100)]).unwrap();
            cluster.event(id, "add", json!(0)).unwrap();
        }
        // That step must outlast the timeout of its first read.
        let delay_ms = if plan.contains(&"read_for_long") { 100 } else { [0, 5, 20][seed as usize % 3] };
        cluster.network.slow(&[1], &[2], delay_ms * MS);
        Errand { cluster, ids }
    }

    /// The most that any run of the handler has made.
    fn calls(cluster: &Cluster, id: &Name) -> usize {
        let of_plan = cluster.witnessed.values().flatten().filter(|it| it.object == *id && it.call.is_some());
        of_plan.map(|it| it.ticket as usize + 1).max().unwrap_or(0)
    }

    /// Returns all that can be seen afterwards, and the handler's number of calls.
    fn run(mut self, way: &str, plan: &[&str], handover: Option<Handover>) -> (Json, usize) {
        let (cluster, runner) = (&mut self.cluster, &self.ids[usize::from(way == "by_start")]);
        let offer = Offer::new(Items::of([("gem", 5)]), Items::NONE);
        let event = cluster.begin(&self.ids[0], event_op(way, json!(plan), Some(&self.ids[3]), Some(offer)));
        if let Some(Handover { calls, delay_us, node, crash }) = handover {
            assert!(cluster.run_until(30 * SECOND, |cluster| Errand::calls(cluster, runner) >= calls));
            cluster.run_for(delay_us);
            match crash {
                Some(crash) => cluster.crash(node, crash),
                None => {
                    cluster.host_mut(node).node_mut().unwrap().retire();
                    cluster.wake(node);
                }
            }
            assert!(cluster.poll_until(5 * SECOND, |it| self.ids.iter().all(|id| it.owner_of(id) != Some(node))));
        }
        let answer = cluster.wait_for_result(event).map_err(|error| error.to_string());
        let has_ended = (0..60).any(|_| {
            cluster.run_for(500 * MS);
            cluster.get(runner).is_ok_and(|view| !view.state.to_json()["answers"].is_null())
        });
        cluster.run_for(1_500 * MS);
        let objects = Vec::from_iter(self.ids.iter().map(|id| {
            let Ok(Reply::Failed(list)) = cluster.call(id, Op::Failed(FailedOp::List)) else { return json!(null) };
            let view = cluster.get(id).unwrap();
            json!([view.state.to_json(), view.items.0.to_json(), list.failed.len(), list.waiting])
        }));
        (json!({ "has_ended": has_ended, "answer": answer, "objects": objects }), Errand::calls(cluster, runner))
    }
}

fn hand_over_at_every_call(seed: u64) {
    let random = &mut Rng::with_seed(seed);
    let steps = Vec::from_iter(SCRIPT.lines().filter_map(|it| it.strip_prefix("function steps.")?.split('(').next()));
    let mut plan = Vec::from_iter((0..4).map(|_| *random.choice(&steps).unwrap()));
    // So the first seeds leave no step out.
    plan[random.usize(..4)] = steps[seed as usize % steps.len()];
    let way = WAYS[seed as usize % WAYS.len()];
    let (calm, all_calls) = Errand::new(seed, &plan).run(way, &plan, None);
    assert!(calm["has_ended"] == true && calm["answer"]["Err"].is_null(), "seed {seed}: {way} {plan:?} gave {calm}");
    for (calls, node) in (1..=all_calls).flat_map(|calls| [(calls, 1), (calls, 2)]) {
        let longest = random.choice([MS, 5 * MS, 60 * MS, 2_400 * MS]).unwrap();
        let crash = random.choice([None, Some(Crash::Kill), Some(Crash::PowerLoss)]).unwrap();
        let handover = Handover { calls, delay_us: random.u64(..longest), node, crash };
        let (seen, _) = Errand::new(seed, &plan).run(way, &plan, Some(handover));
        assert!(seen == calm, "seed {seed}: {way} {plan:?} with {handover:?} gave\n{seen}\nand not\n{calm}");
    }
}

#[test]
fn random_handlers_with_default_timeouts_give_the_answers_of_a_calm_run() {
    crate::world::seeds(26).for_each(hand_over_at_every_call);
}
