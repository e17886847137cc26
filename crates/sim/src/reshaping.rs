//! An operator who changes the cluster during a storm. The directory then splits and moves shards under the faults.

use crate::cluster::{ClientIndex, Cluster, Crash, node_on};
use crate::faults::Faults;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::{Code, MAP_OBJECT, Micros, NodeId, NodeInfo, Principal, SECOND};

/// Past the time after which the directory rebuilds a silent node's copies.
pub const LONG_DEATH: Micros = 36 * SECOND;

/// Plans joins, drains and revocations, and in a storm that is long enough a death.
pub fn plan(faults: &mut Faults, scenario: &Scenario, cluster: &mut Cluster, rng: &mut Rng) {
    let (start, operator) = (cluster.now(), cluster.add_client(Principal::operator(), false));
    let (joins, drains) = [(1, 0), (2, 0), (4, 0), (0, 1), (1, 1), (2, 2), (3, 4)][rng.usize(..7)];
    for number in 100..100 + joins {
        let machine = if rng.u8(..3) == 0 { rng.u32(1..=scenario.machines) } else { number };
        // A new machine takes the zone of one of the first three founders. Founder N is on machine N.
        let beside = cluster.map().node(if machine == number { 1 + number % 3 } else { machine });
        let zone = beside.expect("no founder has been drained yet").zone.clone();
        let join = Admin::Join(NodeInfo { id: 0, zone, ..node_on(number, machine) });
        faults.at(start + rng.u64(..scenario.storm / 2), move |faults, cluster| order(faults, cluster, operator, join));
    }
    for _ in 0..drains {
        let drain = Admin::Drain(rng.u32(1..=scenario.nodes));
        faults.at(start + rng.u64(..scenario.storm * 3 / 4), move |faults, cluster| {
            order(faults, cluster, operator, drain)
        });
    }
    for _ in 0..rng.u8(..4) {
        let revoke = Admin::Revoke(rng.u64(..));
        faults.at(start + rng.u64(..scenario.storm), move |faults, cluster| order(faults, cluster, operator, revoke));
    }
    if scenario.storm > LONG_DEATH {
        let (node, at) = (rng.u32(1..=scenario.nodes), start + rng.u64(..scenario.storm - LONG_DEATH));
        faults.at(at, move |faults, cluster| faults.keep_down(cluster, node, LONG_DEATH));
    }
}

/// Repeats the order until it is answered.
pub fn order(faults: &mut Faults, cluster: &mut Cluster, operator: ClientIndex, admin: Admin) {
    let request = cluster.submit(operator, Call::new(MAP_OBJECT, Op::Admin(Box::new(admin.clone()))));
    await_answer(faults, cluster, operator, admin, request);
}

fn await_answer(faults: &mut Faults, cluster: &mut Cluster, operator: ClientIndex, admin: Admin, request: usize) {
    // A joiner that finds itself in the map starts without the directory, which may be waiting for it.
    if let (Admin::Join(place), Some(Err(_))) = (&admin, cluster.outcome(request))
        && let Some(node) = cluster.map().nodes.iter().find(|node| node.http == place.http).map(|node| node.id)
        && !cluster.nodes().contains(&node)
    {
        return start_once_mapped(faults, cluster, node);
    }
    match (cluster.outcome(request).cloned(), &admin) {
        (None, _) => {
            faults.soon(cluster, move |faults, cluster| await_answer(faults, cluster, operator, admin, request))
        }
        (Some(Ok(Reply::Administered { node, .. })), Admin::Join(_)) => {
            start_once_mapped(faults, cluster, node);
        }
        (Some(Ok(Reply::Administered { node, .. })), Admin::Drain(_)) => {
            cluster.tell(format!("node {node} is being drained"));
            switch_off_once_drained(faults, cluster, node);
        }
        (Some(Err(error)), _) if matches!(error.code, Code::Timeout | Code::Refused | Code::Overloaded) => {
            faults.soon(cluster, move |faults, cluster| order(faults, cluster, operator, admin));
        }
        (Some(outcome), _) => cluster.tell(format!("{admin:?} gets {outcome:?}")),
    }
}

fn start_once_mapped(faults: &mut Faults, cluster: &mut Cluster, node: NodeId) {
    if cluster.map().node(node).is_none() {
        return faults.soon(cluster, move |faults, cluster| start_once_mapped(faults, cluster, node));
    }
    cluster.tell(format!("node {node} joins"));
    cluster.add_node(node);
}

/// A node that has left the map may be thrown away at once.
fn switch_off_once_drained(faults: &mut Faults, cluster: &mut Cluster, node: NodeId) {
    if cluster.map().node(node).is_some() {
        return faults.soon(cluster, move |faults, cluster| switch_off_once_drained(faults, cluster, node));
    }
    cluster.tell(format!("node {node} has left the map, and is thrown away"));
    cluster.crash(node, Crash::PowerLoss);
    cluster.host_mut(node).is_scrapped = true;
}
