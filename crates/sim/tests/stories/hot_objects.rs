//! One object, 40 ms from its visitors, answers 5,000 a second in each of the shapes that go side by side.

use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, MS, Micros, Name, SECOND};
use lanternfall_sim::Cluster;
use lanternfall_sim::cluster::{Fate, RequestId, event_op};
use lanternfall_world::PeerMessage;
use serde_json::json;

const EACH_MS: usize = 5;
const VISITS: usize = 5_000;
/// No visitor comes again while its last visit is under way, since an avatar's events keep their order.
const VISITORS: usize = 2_000;
/// A call takes three commits and two legs, and a question before it two more legs.
const PROMPT: Micros = 300 * MS;
/// A client's later events wait this long for the first question that a failed shard leaves unanswered.
const PATIENCE: Micros = 250 * MS;

struct Fair {
    cluster: Cluster,
    hot: Name,
    visitors: Vec<Name>,
    /// Its shard hears nothing from other objects.
    lost: Name,
}

impl Fair {
    fn new() -> Fair {
        let mut cluster = world();
        cluster.deploy("hot", include_str!("../../../../workloads/hot-object/hot.luau")).unwrap();
        cluster.deploy("visitor", include_str!("../../../../workloads/hot-object/visitor.luau")).unwrap();
        let (hot, board, lost) = (cluster.id_on(1, "hot"), cluster.id_on(2, "board"), cluster.id_on(5, "lost"));
        cluster.create(&hot, Some("hot"), json!({ "served": 0, "board": board }), &[("apple", 1_000_000)]).unwrap();
        cluster.create(&board, None, json!({ "price": 7 }), &[]).unwrap();
        let visitors = Vec::from_iter((0..VISITORS).map(|n| cluster.id_on(2 + n as u32 % 3, &format!("visitor{n}-"))));
        let create = || lanternfall_sim::cluster::create_op(Some("visitor"), json!({ "visits": 0 }), &[("key", 1)]);
        for some in visitors.chunks(100).chain([std::slice::from_ref(&lost)]) {
            let sent = Vec::from_iter(some.iter().map(|id| cluster.begin(id, create())));
            sent.into_iter().for_each(|request| _ = cluster.wait(request).unwrap());
        }
        (1..5).for_each(|node| cluster.network.slow(&[node], &Vec::from_iter(node + 1..=5), 20 * MS));
        let (id, shard) = (lost.clone(), cluster.map().shard_of(&lost).id);
        cluster.steer(move |message| match message {
            PeerMessage::Letters(letters) if letters.to == shard => Fate::Hold,
            PeerMessage::Prepare(prepare) if prepare.participant == id => Fate::Hold,
            PeerMessage::Fetch(fetch) if fetch.id == id => Fate::Hold,
            PeerMessage::Subscribe(subscribe) if format!("{subscribe:?}").contains(id.as_str()) => Fate::Hold,
            PeerMessage::Question(question) if question.about == id => Fate::Hold,
            _ => Fate::Pass,
        });
        cluster.run_for(SECOND);
        Fair { cluster, hot, visitors, lost }
    }

    fn visit(&mut self, shape: &str, avatar: &Name, ticket: usize) -> RequestId {
        let op = event_op(shape, json!(format!("ticket{ticket}")), Some(avatar), None);
        self.cluster.submit(0, Call::new(self.hot.clone(), op).timeout_ms(5_000))
    }

    fn served(&mut self) -> u64 {
        let Ok(Reply::Stored { found, .. }) = self.cluster.call(&self.hot, Op::Stores) else { panic!("no stores") };
        let seats = match *found {
            lanternfall_model::stores::Found::Entries(sizes) => sizes.first().and_then(|it| it.1.to_json().as_u64()),
            _ => None,
        };
        self.cluster.field(&self.hot, "served").as_u64().unwrap() + seats.unwrap_or(0)
    }
}

/// Every tenth of a second, a rival comes whose visitor has failed.
fn serves_a_crowd_beside_failed_rivals(shape: &str) {
    let mut fair = Fair::new();
    let began = fair.cluster.now();
    let due = |sent: Micros| PROMPT + sent.max(began + PATIENCE);
    let (mut open, mut rivals) = (std::collections::VecDeque::new(), Vec::new());
    for ms in 0..(VISITS / EACH_MS) + ((PROMPT + PATIENCE) / MS) as usize + 1 {
        for ticket in (ms * EACH_MS..).take(EACH_MS).filter(|ticket| *ticket < VISITS) {
            let visitor = fair.visitors[ticket % VISITORS].clone();
            open.push_back((fair.cluster.now(), fair.visit(shape, &visitor, ticket)));
            if ticket % 500 == 0 {
                rivals.push(fair.visit(shape, &fair.lost.clone(), VISITS + ticket));
            }
        }
        fair.cluster.run_for(MS);
        while let Some((sent, request)) = open.pop_front_if(|(sent, _)| due(*sent) <= fair.cluster.now()) {
            let result = fair.cluster.outcome(request).is_some().then(|| fair.cluster.wait_for_result(request));
            assert_eq!(result, Some(Ok(json!(7))), "the visit of {} ms", sent / MS);
        }
    }
    assert!(open.is_empty());
    assert_eq!(fair.cluster.outcome(rivals[0]), None, "the crowd has passed it");
    let errors = Vec::from_iter(rivals.into_iter().map(|rival| fair.cluster.wait(rival).unwrap_err()));
    let is_late = |code| matches!(code, Code::Timeout | Code::Refused | Code::Overloaded);
    assert!(errors.iter().all(|error| is_late(error.code)), "{errors:?}");
    // A rival that counts before it writes has been counted.
    let counted = if shape == "count_write" { errors.iter().filter(|error| error.had_effect).count() } else { 0 };
    assert_eq!(fair.served(), (VISITS + counted) as u64);
}

#[test]
fn a_stall_serves_a_crowd() {
    serves_a_crowd_beside_failed_rivals("stall");
}

#[test]
fn a_door_serves_a_crowd() {
    serves_a_crowd_beside_failed_rivals("door");
}

#[test]
fn a_light_serves_a_crowd() {
    serves_a_crowd_beside_failed_rivals("light");
}

#[test]
fn a_handler_that_counts_writes_and_returns_serves_a_crowd() {
    serves_a_crowd_beside_failed_rivals("count_write");
}

#[test]
fn a_handler_that_counts_calls_and_returns_serves_a_crowd() {
    serves_a_crowd_beside_failed_rivals("count_call");
}

#[test]
fn a_handler_that_reads_a_price_calls_and_counts_serves_a_crowd() {
    serves_a_crowd_beside_failed_rivals("price_call_count");
}

#[test]
fn a_handler_that_checks_writes_and_records_under_its_own_key_serves_a_crowd() {
    serves_a_crowd_beside_failed_rivals("check_write_record");
}
