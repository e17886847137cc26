//! After healing, the world comes to rest by itself: every copy catches up, every request is answered, and no
//! reservation, handler, lock, timer, message or outcome is left in memory.

use super::Verdict;
use crate::cluster::{Cluster, Request};
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{Micros, SECOND};
use lanternfall_world::Gauges;
use std::collections::BTreeMap;

const RECOVERY: Micros = 10 * SECOND;
/// Handlers may queue for a lock behind calls that each wait in a circle for their whole timeout.
const DRAINING: Micros = 120 * SECOND;

pub fn await_ready(cluster: &mut Cluster) -> Verdict {
    require!(cluster.poll_until(RECOVERY, Cluster::is_ready), "the cluster is not ready: {}", groups(cluster));
    Ok(())
}

/// Ownership stops moving, with each shard back at its preferred owner.
pub fn await_preferred_owners(cluster: &mut Cluster) -> Verdict {
    let astray = |cluster: &Cluster| {
        let statuses = cluster.nodes().into_iter().filter_map(|node| cluster.host(node).status());
        let groups = statuses.flat_map(|status| status.groups);
        groups.filter(|group| group.leader != group.voters.first().copied()).collect::<Vec<_>>()
    };
    let settled = cluster.poll_until(DRAINING, |cluster| astray(cluster).is_empty() && cluster.is_ready());
    require!(settled, "shards do not return to their preferred owners: {:?}", astray(cluster));
    Ok(())
}

pub fn await_answers(cluster: &mut Cluster) -> Verdict {
    let answered = cluster.run_until(DRAINING, |cluster| cluster.answered.len() == cluster.requests.len());
    require!(answered, "a request hangs: {:?}", cluster.requests.iter().find(|request| request.outcome.is_none()));
    Ok(())
}

pub fn await_rest(cluster: &mut Cluster) -> Verdict {
    let end = cluster.now() + DRAINING;
    while !cluster.poll_until(SECOND, |cluster| cluster.is_ready() && busy(cluster, is_working).is_empty()) {
        require!(
            cluster.now() < end,
            "the world does not come to rest: {:?} {}",
            busy(cluster, is_working),
            groups(cluster)
        );
        nudge_sessions(cluster);
    }
    Ok(())
}

/// A client's last report of what it has heard can be lost. Its next request repeats that, or else its outcomes stay
/// for the ten minutes in which it may resend.
fn nudge_sessions(cluster: &mut Cluster) {
    let shard = |request: &Request| cluster.map().shard_of(&request.object).id;
    let used: BTreeMap<_, _> = cluster.requests.iter().map(|it| ((it.client, shard(it)), it.object.clone())).collect();
    for ((client, _), object) in used {
        cluster.submit(client, Call::new(object, Op::Get { items: false }));
    }
}

/// With no reads, watches or follows left, replicas and subscriptions lapse as well.
pub fn await_idle(cluster: &mut Cluster, scripts: u64) -> Verdict {
    let nodes = cluster.nodes().len() as u64;
    let holds = |gauges: &Gauges| {
        gauges.watches > 0 || gauges.replicas > scripts || gauges.subscriptions_served > scripts * nodes
    };
    let idle = cluster.poll_until(DRAINING, |cluster| busy(cluster, holds).is_empty());
    require!(idle, "memory does not return to its idle level: {:?}", busy(cluster, holds));
    Ok(())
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
