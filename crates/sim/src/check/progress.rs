//! After healing, the world comes to rest by itself: every copy catches up, every request is answered, and no
//! reservation, handler, lock, timer, message or outcome is left in memory.

use super::Verdict;
use crate::cluster::Cluster;
use crate::faults::Faults;
use crate::workload::{Plan, market};
use lanternfall_client::Call;
use lanternfall_log::GroupStatus;
use lanternfall_model::deliveries::FailedOp;
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{MS, Micros, NodeId, SECOND, ShardId};
use lanternfall_world::Gauges;
use std::collections::BTreeMap;
use std::ops::Range;

const RECOVERY: Micros = 10 * SECOND;
/// Handlers may queue for a lock behind calls that each wait in a circle for their whole timeout.
pub const DRAINING: Micros = 120 * SECOND;
/// The director takes its next step within this time.
pub const PLANNING: Micros = 3 * SECOND;

pub fn await_founding(cluster: &mut Cluster) -> Verdict {
    cluster.found(RECOVERY).map_err(|missing| format!("no world is founded, and nodes {missing:?} are missing"))
}

/// A new world in three zones serves as soon as any other. But its nodes are ready only once every shard has its fifth
/// voter, and the director adds a few with each map.
pub fn await_service_in_zones(cluster: &mut Cluster) -> Verdict {
    if cluster.poll_until(RECOVERY, Cluster::is_ready) {
        return Ok(());
    }
    let serves = |node: NodeId| {
        let is_led = |group: &GroupStatus| !group.voters.contains(&node) || group.leader.is_some();
        cluster.host(node).status().is_some_and(|it| it.why_not_serving.is_none() && it.groups.iter().all(is_led))
    };
    require!(cluster.nodes().into_iter().all(serves), "the cluster does not serve: {}", groups(cluster));
    let end = cluster.now() + DRAINING;
    while !cluster.is_ready() {
        let version = cluster.map().version;
        let goes_on = cluster.poll_until(PLANNING, |cluster| cluster.is_ready() || cluster.map().version > version);
        require!(goes_on && cluster.now() < end, "shards do not take their fifth voters: {}", groups(cluster));
    }
    Ok(())
}

pub fn await_ready(cluster: &mut Cluster) -> Verdict {
    require!(
        cluster.poll_until(if cluster.map().version == 1 { RECOVERY } else { DRAINING }, Cluster::is_ready),
        "the cluster is not ready: {}",
        groups(cluster)
    );
    Ok(())
}

/// Joins are answered, drained nodes leave the map, and backups succeed.
pub fn await_operator(cluster: &mut Cluster, faults: &mut Faults) -> Verdict {
    let end = cluster.now() + DRAINING;
    while let Some(at) = faults.next_at() {
        require!(at < end, "a join, drain or backup does not end: {:?} {}", cluster.map().plan, astray(cluster));
        cluster.run_to(at);
        faults.do_next(cluster);
    }
    Ok(())
}

/// Shards stop moving. Every node has the last map and all revocations,
/// and each shard is as that says, with its preferred owner.
pub fn await_preferred_owners(cluster: &mut Cluster) -> Verdict {
    let mut changed = (cluster.map().version, cluster.now());
    let settled = cluster.poll_until(DRAINING, |cluster| {
        let map = cluster.map();
        if map.version != changed.0 {
            changed = (map.version, cluster.now());
        }
        let is_final = map.version == 1 || cluster.now() >= changed.1 + PLANNING;
        is_final && cluster.is_ready() && astray(cluster).is_empty()
    });
    require!(settled, "shards do not settle: {} {}", astray(cluster), groups(cluster));
    Ok(())
}

fn astray(cluster: &Cluster) -> String {
    let (map, mut lines) = (cluster.map(), String::new());
    if !map.plan.down.is_empty() || map.shards.len() < map.nodes.len() * map.plan.shards_per_node as usize {
        lines += &format!("\n  {} shards, and {:?}", map.shards.len(), map.plan);
    }
    let statuses = Vec::from_iter(cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status()));
    let revocations = statuses.iter().map(|status| status.revocations).max();
    for status in statuses {
        if Some(status.revocations) != revocations {
            lines += &format!("\n  node {} has missed a revocation", status.node);
        }
        if cluster.host(status.node).map().version != map.version {
            lines += &format!("\n  node {} has an old map", status.node);
        }
        for group in status.groups {
            let wanted = map.shards.iter().find(|shard| shard.id == group.shard).map(|shard| &shard.members);
            let home = map.plan.homes.get(group.shard as usize).copied();
            if wanted != Some(&group.voters) || group.leader != home || !group.voters.contains(&status.node) {
                lines += &format!("\n  node {} has {group:?}, and the map {wanted:?} at home {home:?}", status.node);
            }
        }
    }
    lines
}

pub fn await_answers(cluster: &mut Cluster) -> Verdict {
    let answered = cluster.run_until(DRAINING, |cluster| cluster.answered.len() == cluster.requests.len());
    require!(answered, "a request hangs: {:?}", cluster.requests.iter().find(|request| request.outcome.is_none()));
    Ok(())
}

/// What the last request left to be saved may fill a small log. A deploy leaves its script in every shard's.
pub fn await_room_in_logs(cluster: &mut Cluster) -> Verdict {
    if cluster.setup.capacities != Capacities::default() {
        cluster.run_for(SECOND / 4);
        let is_saved = cluster.poll_until(SECOND, |cluster| busy(cluster, is_unsaved).is_empty());
        require!(is_saved, "a log stays behind: {:?}", busy(cluster, is_unsaved));
    }
    Ok(())
}

/// The same while a storm's handlers still fill the logs. In every second, each must save all that it had at its start.
pub fn await_room_in_busy_logs(cluster: &mut Cluster) -> Verdict {
    if cluster.setup.capacities == Capacities::default() {
        return Ok(());
    }
    cluster.run_for(SECOND / 4);
    let end = cluster.now() + DRAINING;
    loop {
        let mut behind = unsaved_logs(cluster);
        let is_saved = cluster.poll_until(SECOND, |cluster| {
            let now = unsaved_logs(cluster);
            behind.retain(|log, unsaved| now.get(log).is_some_and(|still| still.start < unsaved.end));
            now.is_empty()
        });
        if is_saved {
            return Ok(());
        }
        require!(behind.is_empty(), "a log stays behind: {behind:?}");
        require!(cluster.now() < end, "the logs do not come to rest: {:?}", busy(cluster, is_unsaved));
    }
}

/// By owner and shard, from the last committed index to that of the last entry.
fn unsaved_logs(cluster: &Cluster) -> BTreeMap<(NodeId, ShardId), Range<u64>> {
    let mut logs = BTreeMap::new();
    for status in cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status()) {
        for owned in status.owned.iter().filter(|it| it.unsaved_entries > 0) {
            let committed = status.groups.iter().find(|it| it.shard == owned.shard).map_or(0, |it| it.committed);
            logs.insert((status.node, owned.shard), committed..committed + owned.unsaved_entries);
        }
    }
    logs
}

fn is_unsaved(gauges: &Gauges) -> bool {
    gauges.unsaved_bytes > 0
}

pub fn await_rest(cluster: &mut Cluster, plan: &Plan) -> Verdict {
    let end = cluster.now() + DRAINING;
    // A client puts off its last report for 10 ms for each shard, and a nudge would put it off again.
    let patience = SECOND.max(cluster.map().shards.len() as u64 * 13 * MS);
    while !cluster.poll_until(patience, |cluster| cluster.is_ready() && busy(cluster, is_working).is_empty()) {
        require!(
            cluster.now() < end,
            "the world does not come to rest: {:?} {}",
            busy(cluster, is_working),
            groups(cluster)
        );
        plan.market.shops.iter().for_each(|shop| clear_hopeless(cluster, &shop.id));
        nudge_sessions(cluster);
    }
    Ok(())
}

/// Some shops' handlers always raise a code that is tried again for a day. Their creator gives up on those.
fn clear_hopeless(cluster: &mut Cluster, shop: &str) {
    let Ok(Reply::Failed(list)) = cluster.call(shop, Op::Failed(FailedOp::List)) else { return };
    for delivery in list.retrying.iter().filter(|it| it.error.as_ref().is_some_and(market::is_raised_by_script)) {
        // One that is being tried just now is cleared next time.
        _ = cluster.call(shop, Op::Failed(FailedOp::Clear(Some(delivery.number))));
    }
}

/// A client's last report of what it has heard can be lost. Its next request repeats that, or else its outcomes stay
/// for the ten minutes in which it may resend.
pub fn nudge_sessions(cluster: &mut Cluster) {
    for shard in &cluster.map().clone().shards {
        let id = cluster.id_in(shard.id, "nudge");
        for client in cluster.clients() {
            cluster.submit(client, Call::new(id.as_str(), Op::Get { items: false }));
        }
    }
}

/// With no reads, watches or follows left, replicas and subscriptions lapse as well.
pub fn await_idle(cluster: &mut Cluster, scripts: usize) -> Verdict {
    // Every node keeps a replica of each script.
    let (nodes, pinned) = (cluster.nodes().len() as u64, scripts as u64);
    let holds = |gauges: &Gauges| {
        gauges.watches > 0 || gauges.replicas > pinned || gauges.subscriptions_served > pinned * nodes
    };
    let idle = cluster.poll_until(DRAINING, |cluster| busy(cluster, holds).is_empty());
    require!(idle, "memory does not return to its idle level: {:?}", busy(cluster, holds));
    Ok(())
}

pub fn has_handlers_at_work(cluster: &Cluster) -> bool {
    !busy(cluster, |gauges| gauges.queued_tasks + gauges.suspended_handlers + gauges.unsaved_bytes > 0).is_empty()
}

fn is_working(gauges: &Gauges) -> bool {
    let Gauges { queued_tasks, suspended_handlers, gated_outputs, queued_messages, open_trades, locks, .. } = *gauges;
    queued_tasks
        + suspended_handlers
        + gated_outputs
        + queued_messages
        + open_trades
        + locks
        + gauges.unheard_outcomes
        + gauges.timers
        + gauges.waiting_deliveries
        + gauges.unsaved_bytes
        > 0
}

fn busy(cluster: &Cluster, is_busy: impl Fn(&Gauges) -> bool) -> Vec<(u32, Gauges)> {
    let statuses = cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status());
    statuses.filter(|status| is_busy(&status.gauges)).map(|status| (status.node, status.gauges)).collect()
}

fn groups(cluster: &Cluster) -> String {
    let unready =
        cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status()).filter(|status| !status.ready);
    unready.map(|status| format!("\n  node {}: {:?}", status.node, status.groups)).collect()
}
