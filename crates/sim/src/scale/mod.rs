//! Counts what a large cluster sends, with the real core and grid on a network that never fails.
//!
//! Virtual time has no CPU in it. So this says how many packets a machine must handle and how old replicas are from the
//! network alone, and nothing of whether a core can keep up.

mod changes;
mod loads;
mod traffic;

use crate::cluster::{Cluster, RequestId, Setup};
use lanternfall_model::{MS, Micros, NodeId, Principal, SECOND};
use lanternfall_world::Counters;
use serde::Serialize;
use traffic::{PerMachine, PerNode, Totals};

/// As a server has by default.
const SHARDS_PER_NODE: usize = 4;
const NODES_PER_CLIENT: u32 = 16;
const WARM_UP: Micros = 2 * SECOND;

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Load {
    /// The standard mix, at this many events a second for each node.
    Mix(u64),
    /// The same with a game server for each node, and as many scripts, timers and watches as events in a second.
    City(u64),
    /// This many lights in all watch a performer who moves at 30 Hz.
    Concert(u64),
    /// Each node watches this many objects that never change.
    Idle(u64),
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Settings {
    pub nodes: u32,
    pub machines: u32,
    /// Machines in a row of the grid.
    pub cell_size: u32,
    pub rtt_ms: u64,
    pub seconds: u64,
    pub seed: u64,
    pub load: Load,
    /// Whether to go on, and measure what changes of the directory cost.
    #[serde(skip)]
    pub has_changes: bool,
}

#[derive(Debug, Serialize)]
pub struct Figures {
    #[serde(flatten)]
    pub settings: Settings,
    pub per_machine: PerMachine,
    pub per_node: PerNode,
    pub answered_per_s: u64,
    pub errors: u64,
    pub wrong: u64,
    pub p99_ms: Option<f64>,
    pub handlers_per_s: u64,
    pub replica_hit_rate: Option<f64>,
    pub replicas_per_node: u64,
    /// Rounded up to 10 ms.
    pub age_p99_ms: Option<usize>,
    /// From the moment that a move was sent to the moment that a client heard a light follow it.
    pub aim_p99_ms: Option<f64>,
    /// Views that the performer's owner streams.
    pub owner_updates_per_s: Option<u64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<changes::Cost>,
}

fn p99_ms(mut spans: Vec<Micros>) -> Option<f64> {
    spans.sort_unstable();
    spans.get(spans.len() * 99 / 100).map(|span| *span as f64 / MS as f64)
}

fn counters(cluster: &Cluster, node: NodeId) -> Counters {
    cluster.host(node).status().expect("no node fails here").counters
}

pub fn measure(settings: Settings) -> Figures {
    let founding = Setup::on_machines(settings.nodes, settings.machines, SHARDS_PER_NODE).in_cells(settings.cell_size);
    // Checks would be over half of a profile, which should show what grows with the cluster.
    let unchecked = Setup { checks_contract: false, checks_invariants: false, ..founding };
    let setup = Setup { seed: settings.seed, snapshot_after_bytes: 1 << 20, ..unchecked };
    let mut cluster = Cluster::new(setup);
    cluster.network.delay = (settings.rtt_ms * MS / 2).max(100);
    cluster.found(60 * SECOND).expect("no node fails here");
    while !cluster.is_ready() {
        cluster.run_for(SECOND / 2);
    }
    let nodes_per_client = if matches!(settings.load, Load::City(_)) { 1 } else { NODES_PER_CLIENT };
    for _ in 0..settings.nodes.div_ceil(nodes_per_client) {
        cluster.add_client(Principal::operator(), false);
    }
    let mut driver = loads::Driver::fill(&mut cluster, settings);
    driver.drive(&mut cluster, WARM_UP);

    let nodes = cluster.nodes();
    let before: Vec<Counters> = nodes.iter().map(|node| counters(&cluster, *node)).collect();
    let (began, totals) = (cluster.now(), Totals::of(&cluster));
    let sent = driver.drive(&mut cluster, settings.seconds * SECOND);
    let (per_machine, per_node) = Totals::of(&cluster).since(&totals, settings.seconds);
    let after: Vec<Counters> = nodes.iter().map(|node| counters(&cluster, *node)).collect();
    let replicas = nodes.iter().filter_map(|node| cluster.host(*node).status()).map(|status| status.gauges.replicas);
    let replicas_per_node = replicas.sum::<u64>() / nodes.len() as u64;
    cluster.run_until(5 * SECOND, |cluster| cluster.answered.len() == cluster.requests.len());

    let gain = |of: &dyn Fn(&Counters) -> u64| after.iter().map(of).sum::<u64>() - before.iter().map(of).sum::<u64>();
    let (hits, misses) = (gain(&|it| it.replica_hits), gain(&|it| it.replica_misses));
    let ages: Vec<u64> = (0..before[0].ages.len()).map(|bucket| gain(&|it| it.ages[bucket])).collect();
    let older_than = |bucket: usize| ages[bucket + 1..].iter().sum::<u64>();
    let all_ages = ages[0] + older_than(0);
    let is_answered = |request: RequestId| matches!(cluster.outcome(request), Some(Ok(_)));
    let answered = sent.iter().filter(|(request, _)| is_answered(*request)).count() as u64;
    let owner = driver.performer().and_then(|id| cluster.owner_of(id)).map(|node| node as usize - 1);
    Figures {
        settings,
        per_machine,
        per_node,
        answered_per_s: answered / settings.seconds,
        errors: sent.len() as u64 - answered,
        wrong: sent.iter().filter(|(request, badge)| loads::is_wrong(cluster.outcome(*request), *badge)).count() as u64,
        p99_ms: p99_ms(
            sent.iter().map(|(id, _)| &cluster.requests[*id]).map(|it| it.answered_at - it.sent_at).collect(),
        ),
        handlers_per_s: gain(&|it| it.handlers_run) / settings.seconds,
        replica_hit_rate: (hits > 0).then(|| (1000 * hits / (hits + misses)) as f64 / 1000.0),
        replicas_per_node,
        age_p99_ms: (0..ages.len()).find(|bucket| 100 * older_than(*bucket) < all_ages).map(|bucket| 10 * (bucket + 1)),
        aim_p99_ms: p99_ms(loads::aims_since(&cluster, began)),
        owner_updates_per_s: owner.map(|at| (after[at].updates_sent - before[at].updates_sent) / settings.seconds),
        changes: if settings.has_changes { changes::measure(&mut cluster, &mut driver) } else { Vec::new() },
    }
}
