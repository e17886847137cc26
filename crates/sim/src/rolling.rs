//! An operator who upgrades the cluster during a storm. One node goes back on the way.
//!
//! Both builds are this one, told to speak other formats. So a run shows that the world serves in either format and across the
//! change. Only `scripts/check-rolling` shows that a real older build can read what this one writes for it.

use crate::cluster::{ClientIndex, Cluster};
use crate::faults::Faults;
use crate::scenario::Scenario;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{Format, Formats, MAP_OBJECT, MS, NodeId, Principal};

const BEFORE: Format = Formats::OF_THIS_BUILD.oldest;
pub const OLDER: Formats = Formats { oldest: BEFORE, newest: BEFORE };
pub const NEWER: Formats = Formats { oldest: BEFORE, newest: Format(BEFORE.0 + 1) };

pub fn plan(faults: &mut Faults, scenario: &Scenario, cluster: &mut Cluster) {
    let (start, operator) = (cluster.now(), cluster.add_client(Principal::operator(), false));
    let (mut rng, mut nodes) = (Rng::with_seed(scenario.seed.rotate_left(7)), cluster.nodes());
    rng.shuffle(&mut nodes);
    let (early, late) = nodes.split_at(nodes.len() / 2);
    let upgrade = |node: &NodeId| (*node, NEWER);
    let turning_back = [(early[0], OLDER)];
    let steps = Vec::from_iter(
        early.iter().map(upgrade).chain(turning_back).chain(late.iter().chain(&early[..1]).map(upgrade)),
    );
    let (mut at, gap) = (start, scenario.storm / steps.len() as u64);
    for (node, formats) in steps {
        at += rng.u64(..gap);
        let down_for = rng.u64(MS..200 * MS);
        faults.at(at, move |faults, cluster| {
            cluster.host_mut(node).formats = formats;
            faults.restart(cluster, node, down_for);
        });
    }
    cluster.setup.formats = NEWER;
    faults.at(at + rng.u64(..gap), move |faults, cluster| {
        assert!(formats_in_use(cluster).all(|format| format <= BEFORE), "a node has changed format before the finish");
        cluster.tell("the operator finishes the upgrade".into());
        finish(faults, cluster, operator, None);
    });
}

/// Repeats the order until every running node is in the new format.
fn finish(faults: &mut Faults, cluster: &mut Cluster, operator: ClientIndex, request: Option<usize>) {
    let is_in_map = cluster.map().format == NEWER.newest;
    if is_in_map && formats_in_use(cluster).all(|format| format == NEWER.newest) {
        return;
    }
    let mut request = request.filter(|request| cluster.outcome(*request).is_none());
    if request.is_none() && !is_in_map {
        request = Some(cluster.submit(operator, Call::new(MAP_OBJECT, finish_op(cluster))));
    }
    faults.soon(cluster, move |faults, cluster| finish(faults, cluster, operator, request));
}

pub fn finish_op(cluster: &Cluster) -> Op {
    Op::Admin(Box::new(Admin::Upgrade { format: NEWER.newest, last_node: cluster.map().plan.last_node }))
}

/// That of each running node's disk.
pub fn formats_in_use(cluster: &mut Cluster) -> impl Iterator<Item = Format> {
    cluster.nodes().into_iter().filter_map(|node| Some(cluster.host_mut(node).node_mut()?.world().format))
}
