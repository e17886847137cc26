//! What the directory's changes cost a large cluster under load: a revocation, a join, a drain and the director's death.

use super::loads::{Driver, is_wrong};
use crate::cluster::{Cluster, Crash, node_on};
use lanternfall_model::protocol::{Admin, Op, Reply};
use lanternfall_model::{MAP_OBJECT, MS, Micros, NodeId, SECOND};
use serde::Serialize;

const SLICE: Micros = 100 * MS;
/// Each change is watched for at least this long, and until it is done.
const WATCH_MIN: Micros = 2 * SECOND;
const WATCH_MAX: Micros = 60 * SECOND;

#[derive(Debug, Serialize)]
pub struct Cost {
    pub change: &'static str,
    pub is_done: bool,
    pub seconds: f64,
    pub maps: u64,
    pub requests: usize,
    pub errors: usize,
    pub wrong: usize,
    pub longest_wait_ms: u64,
    /// The most that one node handed its switch in a tenth of a second.
    pub burst_bytes: u64,
    /// By the mean node.
    pub bytes_received_per_s: u64,
    /// Sent or forwarded by the mean machine.
    pub bundles_per_s: u64,
}

fn order(cluster: &mut Cluster, admin: Admin) -> NodeId {
    match cluster.call(MAP_OBJECT, Op::Admin(Box::new(admin))) {
        Ok(Reply::Administered { node, .. }) => node,
        other => panic!("the director answered {other:?}"),
    }
}

/// A machine that is down has none.
fn bundles(cluster: &Cluster) -> Vec<u64> {
    let of = |machine| cluster.machine(machine).traffic().map_or(0, |(it, _)| it.bundles_sent + it.bundles_forwarded);
    cluster.machines().into_iter().map(of).collect()
}

fn watch(
    change: &'static str,
    cluster: &mut Cluster,
    driver: &mut Driver,
    begin: impl FnOnce(&mut Cluster) -> Goal,
) -> Cost {
    let frames = |cluster: &Cluster| Vec::from_iter(cluster.nodes().into_iter().map(|node| cluster.host(node).frames));
    let received = |cluster: &Cluster| frames(cluster).iter().map(|it| it.bytes_received).sum::<u64>();
    let (began, version, received_before) = (cluster.now(), cluster.map().version, received(cluster));
    let (mut before, mut sent, mut burst_bytes) = (frames(cluster), Vec::new(), 0);
    let bundles_before = bundles(cluster);
    let is_done = begin(cluster);
    while cluster.now() < began + if is_done(cluster) { WATCH_MIN } else { WATCH_MAX } {
        sent.extend(driver.drive(cluster, SLICE));
        let after = frames(cluster);
        burst_bytes = after.iter().zip(&before).map(|(a, b)| a.bytes_sent - b.bytes_sent).fold(burst_bytes, u64::max);
        before = after;
    }
    let span = cluster.now() - began;
    let bytes_received_per_s = (received(cluster) - received_before) * SECOND / span / before.len() as u64;
    let all_bundles: u64 =
        bundles(cluster).iter().zip(&bundles_before).map(|(now, then)| now.saturating_sub(*then)).sum();
    cluster.run_until(10 * SECOND, |cluster| cluster.answered.len() == cluster.requests.len());
    let waits = sent.iter().map(|(id, _)| &cluster.requests[*id]).map(|it| it.answered_at.saturating_sub(it.sent_at));
    Cost {
        change,
        is_done: is_done(cluster),
        seconds: (span / SLICE) as f64 / 10.0,
        maps: cluster.map().version - version,
        requests: sent.len(),
        errors: sent.iter().filter(|(request, _)| !matches!(cluster.outcome(*request), Some(Ok(_)))).count(),
        wrong: sent.iter().filter(|(request, badge)| is_wrong(cluster.outcome(*request), *badge)).count(),
        longest_wait_ms: waits.max().unwrap_or(0) / MS,
        burst_bytes,
        bytes_received_per_s,
        bundles_per_s: all_bundles * SECOND / span / bundles_before.len() as u64,
    }
}

/// Says whether a change is done.
type Goal = Box<dyn Fn(&Cluster) -> bool>;

pub fn measure(cluster: &mut Cluster, driver: &mut Driver) -> Vec<Cost> {
    let nothing = |_: &mut Cluster| -> Goal { Box::new(|_| true) };
    let revoke = |cluster: &mut Cluster| -> Goal {
        order(cluster, Admin::Revoke(1 << 40));
        Box::new(|_| true)
    };
    let join = |cluster: &mut Cluster| -> Goal {
        let (number, share) = (cluster.map().plan.last_node + 1, cluster.map().plan.shards_per_node as usize);
        let node = order(cluster, Admin::Join(node_on(number, 1)));
        cluster.add_node(node);
        Box::new(move |cluster| cluster.host(node).status().is_some_and(|status| status.owned.len() == share))
    };
    let drain = |cluster: &mut Cluster| -> Goal {
        let node = order(cluster, Admin::Drain(cluster.map().plan.last_node / 2));
        Box::new(move |cluster| cluster.map().node(node).is_none())
    };
    let kill = |cluster: &mut Cluster| -> Goal {
        let director = cluster.owner_of(MAP_OBJECT).expect("no node has failed yet");
        cluster.crash_machine(cluster.host(director).machine, Crash::PowerLoss);
        Box::new(|_| true)
    };
    vec![
        watch("none", cluster, driver, nothing),
        watch("revocation", cluster, driver, revoke),
        watch("join", cluster, driver, join),
        watch("drain", cluster, driver, drain),
        watch("the director's machine loses power", cluster, driver, kill),
    ]
}
