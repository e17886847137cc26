//! A blackout after which two members of a shard start on old disks, and another stays away.
//!
//! That one is either *late*, and alone has the last changes, or *gone*, and an operator declares it lost. A gone member dies
//! early enough for the others to have all that it had. So in both cases every checker applies in full.

use super::Faults;
use crate::cluster::{ClientIndex, Cluster, Crash, SimDisk, Space, node_on};
use crate::reshaping;
use crate::scenario::Scenario;
use lanternfall_model::protocol::Admin;
use lanternfall_model::{MS, Map, Micros, NodeId, NodeInfo, Principal, SECOND, ShardId, VOTERS};

/// Longer than any limit on waiting that members or nodes have had.
const LATENESS: Micros = 45 * SECOND;
const POLL: Micros = 200 * MS;
/// A copy that counts as caught up has synced whatever was committed this long ago.
const SYNCED_AFTER: Micros = 2_500 * MS;
/// The operator acts once `status` names the node, or after this long if no shard needs it.
const OPERATORS_PATIENCE: Micros = 15 * SECOND;
const JOINER: NodeId = 100;

struct Plot {
    absent: NodeId,
    old_disks: [(NodeId, SimDisk); 2],
    operator: ClientIndex,
    storm_ends: Micros,
}

impl Faults {
    pub(super) fn plan_old_disks(&mut self, scenario: &Scenario, cluster: &mut Cluster) {
        let (operator, storm) = (cluster.add_client(Principal::operator(), false), scenario.storm);
        let (at, storm_ends) = (cluster.now() + self.rng.u64(..storm / 2), cluster.now() + storm);
        self.at(at, move |faults, cluster| {
            let actor = &faults.actors[faults.rng.usize(..faults.actors.len())];
            let mut members = cluster.map().shard_of(actor).members.clone();
            faults.rng.shuffle(&mut members);
            let old_disks = [members[0], members[1]].map(|node| (node, cluster.host(node).disk.clone()));
            let plot = Plot { absent: members.remove(3), old_disks, operator, storm_ends };
            let later = cluster.now() + faults.rng.u64(..storm / 2);
            if faults.rng.u8(..3) == 0 {
                members[2..].iter().for_each(|behind| faults.keep_down(cluster, *behind, later - cluster.now()));
                faults.at(later, move |faults, cluster| faults.black_out_with_a_late_member(cluster, plot));
            } else {
                faults.at(later, move |faults, cluster| {
                    cluster.crash(plot.absent, Crash::PowerLoss);
                    faults.kept_down.insert(plot.absent, Micros::MAX);
                    faults.await_survivors(cluster, plot, None);
                });
            }
        });
    }

    fn black_out(&mut self, cluster: &mut Cluster, old_disks: [(NodeId, SimDisk); 2]) {
        for node in cluster.nodes() {
            let back_at = cluster.now() + self.rng.u64(..2 * SECOND);
            self.crash(cluster, node, back_at);
        }
        for (node, mut disk) in old_disks {
            disk.space = Space::Plenty;
            disk.lose_power(&mut self.rng);
            cluster.host_mut(node).disk = disk;
            cluster.host_mut(node).forget_map();
            self.damage.push((cluster.now(), node));
            cluster.tell(format!("node {node}'s disk is an old copy"));
        }
    }

    fn black_out_with_a_late_member(&mut self, cluster: &mut Cluster, plot: Plot) {
        self.black_out(cluster, plot.old_disks);
        self.keep_down(cluster, plot.absent, LATENESS);
    }

    /// `earlier` has the commit indexes of a look at which all was well too.
    fn await_survivors(&mut self, cluster: &mut Cluster, plot: Plot, earlier: Option<Map<ShardId, u64>>) {
        assert!(cluster.now() < plot.storm_ends + LATENESS, "the shards of node {} do not recover", plot.absent);
        if cluster.now() > plot.storm_ends {
            // One that found its disk full would stay down until all heals.
            cluster.nodes().into_iter().filter(|node| *node != plot.absent).for_each(|node| cluster.start(node));
        }
        if cluster.waits().iter().any(|wait| wait.node == plot.absent) {
            // The storm has had a blackout of its own. A refusal is followed by another try.
            _ = cluster.declare_lost(plot.absent);
        }
        let commits = commits_without(cluster, plot.absent);
        if let (Some(now), Some(earlier)) = (&commits, &earlier)
            && now.iter().all(|(shard, (least, _))| earlier.get(shard).is_some_and(|most| least >= most))
        {
            self.black_out(cluster, plot.old_disks);
            cluster.rare_faults.old_disks_with_a_loss += 1;
            return self.declare_lost(cluster, plot.absent, plot.operator, cluster.now() + OPERATORS_PATIENCE);
        }
        let most = commits.map(|it| Map::from_iter(it.into_iter().map(|(shard, (_, most))| (shard, most))));
        let pause = if most.is_some() { SYNCED_AFTER } else { POLL };
        self.at(cluster.now() + pause, move |faults, cluster| faults.await_survivors(cluster, plot, most));
    }

    /// The node starts again when all heals, and must then stop by itself.
    fn declare_lost(&mut self, cluster: &mut Cluster, lost: NodeId, operator: ClientIndex, latest: Micros) {
        let is_named = cluster.waits().iter().any(|wait| wait.node == lost);
        let declared = (is_named || cluster.now() >= latest).then(|| cluster.declare_lost(lost));
        if declared == Some(Ok(())) {
            if cluster.map().nodes.len() == VOTERS {
                reshaping::order(self, cluster, operator, Admin::Join(NodeInfo { id: 0, ..node_on(JOINER, JOINER) }));
            }
            self.drain_once_spared(cluster, lost, operator);
            return self.at(cluster.now() + 2 * SECOND, |_, _| {});
        }
        assert!(cluster.now() < latest + LATENESS, "node {lost} cannot be declared lost: {declared:?}");
        self.at(cluster.now() + POLL, move |faults, cluster| faults.declare_lost(cluster, lost, operator, latest));
    }

    fn drain_once_spared(&mut self, cluster: &mut Cluster, lost: NodeId, operator: ClientIndex) {
        if cluster.map().nodes.len() > VOTERS {
            return reshaping::order(self, cluster, operator, Admin::Drain(lost));
        }
        self.soon(cluster, move |faults, cluster| faults.drain_once_spared(cluster, lost, operator));
    }
}

/// The least and greatest commit index in each shard that counts on the absent node, if all their other copies keep up.
fn commits_without(cluster: &Cluster, absent: NodeId) -> Option<Map<ShardId, (u64, u64)>> {
    let mut commits = Map::<ShardId, (u64, u64)>::default();
    for node in cluster.nodes().into_iter().filter(|node| *node != absent) {
        let groups = cluster.host(node).status()?.groups;
        for group in groups.iter().filter(|group| group.voters.contains(&absent) && group.voters.contains(&node)) {
            if !group.caught_up || group.leader.is_none_or(|leader| leader == absent) {
                return None;
            }
            let (least, most) = commits.entry(group.shard).or_insert((group.committed, group.committed));
            (*least, *most) = (group.committed.min(*least), group.committed.max(*most));
        }
    }
    Some(commits)
}
