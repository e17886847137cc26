//! What piles up while a shard has no owner, and who feels it afterwards.

use crate::strangers::event;
use crate::world::world_of;
use lanternfall_client::Call;
use lanternfall_model::{MS, Name, NodeId, SECOND};
use lanternfall_sim::cluster::{Crash, RequestId};
use lanternfall_sim::{Cluster, Setup};
use serde_json::json;

const VICTIM: NodeId = 1;
const HEIR: NodeId = 2;

/// Steps take a millisecond, which is their budget for scripts. The objects are on the victim and on its heir.
fn busy_world() -> (Cluster, [Name; 2]) {
    let mut cluster = world_of(Setup { step_gap: MS, ..Setup::new(5, 1) });
    cluster.deploy("rogue", include_str!("rogue.luau")).unwrap();
    let ids = [VICTIM, HEIR].map(|node| cluster.id_on(node, "mill"));
    ids.iter().for_each(|id| _ = cluster.create(id, Some("rogue"), json!({}), &[]).unwrap());
    // The founding owners have caught up, and their steps are still as short as after a takeover.
    cluster.run_for(500 * MS);
    (cluster, ids)
}

fn pile_up(cluster: &mut Cluster, id: &str, count: usize) -> Vec<RequestId> {
    (0..count).map(|_| cluster.begin(id, event("work", json!(5_000)))).collect()
}

fn await_heir(cluster: &mut Cluster, id: &str) {
    assert!(cluster.run_until(SECOND, |cluster| cluster.owner_of(id) == Some(HEIR)));
}

/// How long these requests take from now.
fn time_ms(cluster: &mut Cluster, requests: Vec<RequestId>) -> u64 {
    let began = cluster.now();
    requests.into_iter().for_each(|request| _ = cluster.wait(request).unwrap());
    (cluster.now() - began) / MS
}

#[test]
fn a_waiting_client_hears_of_the_takeover_at_once() {
    for phase in 0..6 {
        let (mut cluster, [lost, _]) = busy_world();
        cluster.crash(VICTIM, Crash::Kill);
        cluster.run_for(phase * 10 * MS);
        let waiting = pile_up(&mut cluster, &lost, 1);
        await_heir(&mut cluster, &lost);
        let took = time_ms(&mut cluster, waiting);
        assert!(took <= 5, "{took} ms");
    }
}

#[test]
fn a_backlog_gives_way_to_the_heirs_own_shard() {
    let (mut cluster, [lost, own]) = busy_world();
    let burst = pile_up(&mut cluster, &own, 600);
    let alone = time_ms(&mut cluster, burst);

    cluster.crash(VICTIM, Crash::Kill);
    let backlog = pile_up(&mut cluster, &lost, 3_000);
    await_heir(&mut cluster, &lost);
    let burst = pile_up(&mut cluster, &own, 600);
    let beside_backlog = time_ms(&mut cluster, burst);
    assert!(alone >= 20 && beside_backlog <= alone * 5 / 4, "{alone} ms, and then {beside_backlog}");
    assert!(time_ms(&mut cluster, backlog) > 50);
}

#[test]
fn a_backlog_is_served_oldest_first_whoever_sent_it() {
    let (mut cluster, [lost, _]) = busy_world();
    let clients = [0, cluster.add_client(cluster.holder(0).clone(), false)];
    cluster.run_for(100 * MS);
    cluster.crash(VICTIM, Crash::Kill);
    let mut backlog = Vec::new();
    for _ in 0..300 {
        let calls = clients.iter().cycle().take(10);
        backlog.extend(calls.map(|client| cluster.submit(*client, Call::new(&*lost, event("work", json!(5_000))))));
        cluster.run_for(MS);
    }
    await_heir(&mut cluster, &lost);
    let (oldest, all) = (time_ms(&mut cluster, backlog[..300].to_vec()), time_ms(&mut cluster, backlog));
    assert!(all > 100 && oldest < all / 3, "{oldest} ms for the oldest tenth, and {all} for the rest");
}

#[test]
fn requests_behind_a_backlog_are_not_refused() {
    let (mut cluster, [lost, _]) = busy_world();
    cluster.crash(VICTIM, Crash::Kill);
    let backlog = pile_up(&mut cluster, &lost, 5_000);
    await_heir(&mut cluster, &lost);
    cluster.run_for(150 * MS);
    assert_eq!(cluster.outcome(backlog[4_000]), None);
    assert_eq!(cluster.event(&lost, "ping", json!(null)), Ok(json!("pong")));
}

#[test]
fn nor_are_they_if_the_backlog_takes_most_of_a_second() {
    let (mut cluster, [lost, _]) = busy_world();
    cluster.crash(VICTIM, Crash::Kill);
    let backlog = Vec::from_iter((0..4_000).map(|_| cluster.begin(&lost, event("work", json!(15_000)))));
    await_heir(&mut cluster, &lost);
    cluster.run_for(420 * MS);
    assert_eq!(cluster.outcome(backlog[3_500]), None);
    assert_eq!(cluster.event(&lost, "ping", json!(null)), Ok(json!("pong")));
}
