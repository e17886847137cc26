//! Skewed load that moves during a storm, so that the director splits, lends and moves shards under the faults.
//!
//! A seed's work is light and its data small. So the nodes are told that their cores and shards are as small, and the seed's own
//! objects make much of the heat. Each split that the map orders may get a fault of its own, timed to fall in its middle.

use crate::chance::spread;
use crate::cluster::{ClientIndex, Cluster};
use crate::faults::Faults;
use crate::reshaping;
use crate::scenario::Scenario;
use crate::workload::Plan;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Admin, Op};
use lanternfall_model::{MS, Micros, Name, Principal, SECOND, ShardId, format_name, slot_of};
use lanternfall_world::Resources;

/// How long the crowds outlast the requests, since the director must see a load last.
const AFTERMATH: Micros = 2 * SECOND;
const LOOK_INTERVAL: Micros = 5 * MS;
/// Past this many more shards than nodes, a run takes long and shows nothing new.
const SPLITS_MAX: usize = 12;

pub fn plan(faults: &mut Faults, scenario: &Scenario, plan: &Plan, cluster: &mut Cluster) {
    let (mut rng, start) = (Rng::with_seed(scenario.seed.rotate_left(41)), cluster.now());
    let (end, operator) = (start + scenario.storm + AFTERMATH, cluster.add_client(Principal::operator(), false));
    let split_bytes = if rng.bool() { spread(&mut rng, 1 << 10, 32 << 10) } else { 1 << 30 };
    let core = spread(&mut rng, 200, 5_000);
    let wait_percent = spread(&mut rng, 2, 30);
    cluster
        .tell(format!("a core is {core} µs a second, shards split at {split_bytes} bytes, waits are {wait_percent}%"));
    let split_bytes_max = split_bytes;
    cluster.set_resources(Resources { core, split_bytes, split_bytes_max, wait_percent, ..Resources::default() });
    let mut at = start;
    while at < end {
        let until = end.min(at + spread(&mut rng, SECOND, 6 * SECOND));
        let actor = plan.actors[rng.usize(..plan.actors.len())].id.clone();
        let crowd = if rng.u8(..3) == 0 { Crowd::Wide } else { Crowd::Narrow { regions: rng.usize(1..5) } };
        faults.at(at, move |faults, cluster| gather(faults, cluster, operator, &actor, crowd, until));
        at = until;
    }
    // A director of the last format could not read the order.
    for _ in 0..if scenario.has_upgrade { 0 } else { rng.u8(..3) } {
        let (slot, at) = (slot_of(&plan.actors[rng.usize(..plan.actors.len())].id), start + rng.u64(..scenario.storm));
        for at in [at, at + rng.u64(..SECOND)] {
            faults.at(at, move |faults, cluster| reshaping::order(faults, cluster, operator, Admin::Isolate(slot)));
        }
    }
    let shards = cluster.map().shards.len();
    watch(faults, cluster, Watch { known: shards, most: shards + SPLITS_MAX, end, rng });
}

enum Crowd {
    /// In an actor's shard, which a split can cure.
    Narrow { regions: usize },
    /// In each shard that a member of the actor's owns, so that only a move can cure it.
    Wide,
}

/// A crowd only reads, so it leaves no trace.
fn gather(faults: &mut Faults, cluster: &mut Cluster, client: ClientIndex, actor: &str, crowd: Crowd, until: Micros) {
    let map = cluster.map().clone();
    let centre = map.shard_of(actor);
    let spots_in = |shard: ShardId, count: usize| {
        let names = (0..10_000).map(|number| format_name!("crowd{number}:spot"));
        Vec::from_iter(names.filter(|id| map.shard_of(id).id == shard).take(count))
    };
    let spots = match crowd {
        Crowd::Narrow { regions } => [spots_in(centre.id, regions), vec![Name::from(actor)]].concat(),
        Crowd::Wide => {
            let near = map.shards.iter().filter(|shard| centre.members.contains(&shard.members[0]));
            near.flat_map(|shard| spots_in(shard.id, 1)).collect()
        }
    };
    cluster.tell(format!("a crowd gathers at {spots:?}"));
    for at in (cluster.now()..until).step_by(50 * MS as usize) {
        let spots = spots.clone();
        faults.at(at, move |_, cluster| {
            for id in spots.iter().chain(&spots) {
                cluster.submit(client, Call::new(id.clone(), Op::Get { items: false }));
            }
        });
    }
}

struct Watch {
    /// How many shards the map had at the last look, and how many it may get.
    known: usize,
    most: usize,
    end: Micros,
    rng: Rng,
}

fn watch(faults: &mut Faults, cluster: &mut Cluster, mut it: Watch) {
    let map = cluster.map().clone();
    for child in map.shards.iter().filter(|shard| shard.id as usize >= it.known) {
        if it.rng.u8(..3) > 0 {
            let commit = 2 * cluster.network.delay + cluster.setup.disk_delay + cluster.setup.step_delay;
            let member = child.members[if it.rng.bool() { 0 } else { it.rng.usize(..child.members.len()) }];
            let (at, span) = (cluster.now() + it.rng.u64(..4 * commit), spread(&mut it.rng, MS, 2 * SECOND));
            cluster.rare_faults.in_splits += 1;
            faults.at(at, move |faults, cluster| faults.strike_in_split(cluster, member, span));
        }
    }
    it.known = map.shards.len();
    if cluster.now() < it.end && it.known < it.most {
        faults.at(cluster.now() + LOOK_INTERVAL, move |faults, cluster| watch(faults, cluster, it));
    } else {
        cluster.tell("the nodes have their usual resources again".into());
        cluster.set_resources(Resources::default());
    }
}
