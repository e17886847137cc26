//! Requests that leave no trace, sent only for their weight: floods that fill a queue, surges that use up the machines'
//! processors, and heat that moves a shard.
//!
//! A script takes no virtual time, so a flood also slows every core. It is made of listings, which a node counts as
//! milliseconds of work each and which cost the simulator almost nothing.

use crate::cluster::{ClientIndex, Cluster};
use crate::faults::Faults;
use crate::workload::{Flood, Plan};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::{Op, Write};
use lanternfall_model::{MS, Micros, Name, Packed, SECOND};
use lanternfall_world::Resources;
use std::ops::Range;

/// More than makes a queue long, so that refusals begin after a tenth of a second.
const FIRST_WAVE: usize = 350;
/// A step has time for two listings.
const LATER_WAVES: Range<usize> = 2..8;
/// A surge's writes soon use up what a quiet client and a quiet shard may send unthrottled.
const SURGE_BYTES: usize = 60_000;
const SURGE_GAP: Micros = 3 * MS;
/// For each of a node's two shards, enough to fill a core that is this small.
const HEAT: usize = 20;
/// For one shard of each other member, too much for it to borrow one of those.
const MEMBERS_HEAT: usize = 28;
const HEAT_INTERVAL: Micros = 50 * MS;
const SMALL_CORE: u64 = 2_000;
/// A hot node lends within this time, wherever in its window the load begins.
const RELIEF_TIME: Micros = 4 * SECOND;

pub fn plan_flood(faults: &mut Faults, plan: &Plan, flood: &Flood, start: Micros, rng: &mut Rng) {
    let (during, gap) = (start + flood.during.start..start + flood.during.end, rng.u64(2 * MS..8 * MS));
    let end = during.end;
    faults.at(during.start, move |faults, cluster| {
        cluster.tell(format!("a flood begins, and cores step only every {gap} µs"));
        let usual = std::mem::replace(&mut cluster.setup.step_gap, gap);
        faults.at(end, move |_, cluster| {
            cluster.tell("the flood ends".into());
            cluster.setup.step_gap = usual;
        });
    });
    if rng.bool() {
        let (object, client) =
            (flood.targets[0].clone(), plan.clients_of_creator(plan.creator_of(&flood.targets[0]))[0]);
        plan_surge(faults, client, object, during, rng.u64(2..=8));
        return;
    }
    for target in &flood.targets {
        // A listing joins the queue of whoever asks, so it must come from the object's creator.
        let clients = plan.clients_of_creator(plan.creator_of(target));
        let client = clients[rng.usize(..clients.len())];
        for at in during.clone().step_by(gap as usize) {
            let count = if at == during.start { FIRST_WAVE } else { rng.usize(LATER_WAVES) };
            let target = target.clone();
            faults.at(at, move |_, cluster| list(cluster, client, &target, count));
        }
    }
}

/// Large writes to an object that does not exist, in the shard of `neighbour`, while all processors are slower.
fn plan_surge(faults: &mut Faults, client: ClientIndex, neighbour: Name, during: Range<Micros>, slowing: u64) {
    faults.at(during.start, move |faults, cluster| {
        cluster.tell(format!("the flood is a surge, and processors are {slowing} times as slow"));
        let id = cluster.id_in(cluster.map().shard_of(&neighbour).id, "surge");
        let set = Packed::from_json(&serde_json::json!({ "text": "x".repeat(SURGE_BYTES) }));
        let call = Call::new(id, Op::Write(Write { set, ..Write::default() }));
        for at in during.clone().step_by(SURGE_GAP as usize) {
            let call = call.clone();
            faults.at(at, move |_, cluster| _ = cluster.submit(client, call));
        }
        for machine in cluster.machines() {
            cluster.machine_mut(machine).processor.surge = Some(slowing);
            faults.at(during.end, move |_, cluster| cluster.machine_mut(machine).processor.surge = None);
        }
    });
}

fn list(cluster: &mut Cluster, client: ClientIndex, object: &Name, count: usize) {
    for _ in 0..count {
        cluster.submit(client, Call::new(object.clone(), Op::List { after: Name::default(), limit: 1 }));
    }
}

/// Loads both shards of an object's owner, and says whether the director then gave one to another node.
/// If `are_members_busy`, no loan would help, so the shard's copies must move. That takes a node which is no member.
pub fn heat(cluster: &mut Cluster, object: &str, are_members_busy: bool) -> bool {
    let (map, hot) = (cluster.map().clone(), cluster.map().shard_of(object).members[0]);
    let shards = Vec::from_iter(map.shards.iter().filter(|shard| shard.members[0] == hot));
    cluster.tell(format!("node {hot} gets hot"));
    let others = &shards[0].members[1..];
    let are_members_busy = are_members_busy && others.len() + 1 < map.nodes.len();
    let busy = others.iter().filter_map(|node| map.shards.iter().find(|it| are_members_busy && it.members[0] == *node));
    let loads = Vec::from_iter(shards.iter().map(|it| (it.id, HEAT)).chain(busy.map(|it| (it.id, MEMBERS_HEAT))));
    let wait_percent = if are_members_busy { 10 } else { 100 };
    cluster.set_resources(Resources { core: SMALL_CORE, wait_percent, ..Resources::default() });
    let is_relieved = (0..RELIEF_TIME / HEAT_INTERVAL).any(|_| {
        for &(shard, count) in &loads {
            let id = cluster.id_in(shard, "heat");
            (0..count).for_each(|_| _ = cluster.begin(&id, Op::Get { items: false }));
        }
        let is_given = |cluster: &Cluster| {
            let new = cluster.map();
            // A shard may have been split first, and either half may be the one that goes.
            let mut hot_parts = new.shards.iter().filter(|it| map.shard_at(it.first_slot).members[0] == hot);
            hot_parts.any(|it| new.plan.homes[it.id as usize] != hot || it.members[0] != hot)
        };
        cluster.poll_until(HEAT_INTERVAL, is_given)
    });
    cluster.set_resources(Resources::default());
    is_relieved
}
