//! A get keeps its place before its client's later changes, though a new owner is sent them all again.

use crate::foresight::set;
use crate::world::{World, world};
use lanternfall_client::Call;
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, MS, Principal};
use lanternfall_sim::cluster::Crash;
use serde_json::{Value as Json, json};

/// The owner runs them all and dies, and none of its answers arrives.
fn through_a_failover<const N: usize>(ops: [Op; N]) -> [Outcome; N] {
    let mut cluster = world();
    let id = cluster.object_on(1, "note", &[]);
    let client = cluster.add_client(Principal::operator(), true);
    cluster.run_for(200 * MS);
    cluster.lose_answers(client, 0..u64::MAX);
    let requests = ops.map(|op| cluster.submit(client, Call::new(id.clone(), op).timeout_ms(20_000)));
    cluster.run_for(100 * MS);
    cluster.crash(1, Crash::PowerLoss);
    cluster.stop_intercepting();
    assert!(requests.iter().all(|request| cluster.outcome(*request).is_none()));
    requests.map(|request| cluster.wait(request))
}

const GET: Op = Op::Get { items: false };

fn n_in(outcome: Outcome) -> Result<Json, Code> {
    match outcome.map_err(|error| error.code)? {
        Reply::Object(view) => Ok(view.state.to_json()["n"].clone()),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_get_finds_the_object_that_its_client_then_deletes() {
    let [read, deletion] = through_a_failover([GET, Op::Delete]);
    deletion.unwrap();
    assert_eq!(n_in(read), Ok(json!(0)));
}

#[test]
fn each_get_shows_the_writes_before_it_and_none_after() {
    let [first, _, second, _, third] =
        through_a_failover([GET, set(json!({ "n": 1 })), GET, set(json!({ "n": 2 })), GET]);
    let shown = [first, second, third].map(|read| n_in(read).unwrap());
    assert_eq!(shown, [0, 1, 2]);
}

#[test]
fn megabytes_of_gets_keep_their_place() {
    let ops: [Op; 202] = std::array::from_fn(|at| match at {
        0 => set(json!({ "trail": "x".repeat(50_000) })),
        201 => Op::Delete,
        _ => GET,
    });
    let [_, reads @ .., deletion] = through_a_failover(ops);
    deletion.unwrap();
    assert_eq!(reads.map(|read| n_in(read).unwrap()), [0; 200]);
}

#[test]
fn every_other_read_of_an_object_finds_it_too() {
    let reads = [Op::Stay, Op::Stores, Op::Transfers { limit: 1, supply: false }, Op::Failed(FailedOp::List)];
    for read in reads {
        let [outcome, _] = through_a_failover([read.clone(), Op::Delete]);
        assert!(outcome.is_ok(), "{read:?} got {outcome:?}");
    }
    let [absence, _] = through_a_failover([Op::Absence, Op::Delete]);
    assert_eq!(absence.unwrap_err().code, Code::Exists);
}
