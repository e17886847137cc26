//! Requests that leave no trace, sent only for their weight: floods that fill a queue, and heat that moves a shard.
//!
//! Virtual time has no CPU in it, so a flood also slows every core. It is made of listings, which a node counts as
//! milliseconds of work each and which cost the simulator almost nothing.

use crate::cluster::{ClientIndex, Cluster};
use crate::faults::Faults;
use crate::workload::{Flood, Plan};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Micros, Name, SECOND};

/// More than makes a queue long, so that refusals begin after a tenth of a second.
const FIRST_WAVE: usize = 350;
/// A step has time for two listings.
const LATER_WAVES: std::ops::Range<usize> = 2..8;
/// A new director moves nothing for load during its first minute.
const DIRECTORS_CAUTION: Micros = 63 * SECOND;
/// For each of a node's two shards, enough to look hot in one report.
const HEAT: usize = 10_000;
const REPORT_INTERVAL: Micros = 2 * SECOND;
const HOT_REPORTS: usize = 4;

pub fn plan_flood(faults: &mut Faults, plan: &Plan, flood: &Flood, start: Micros, rng: &mut Rng) {
    let (during, gap) = (start + flood.during.start..start + flood.during.end, rng.u64(2 * MS..8 * MS));
    faults.at(during.start, move |faults, cluster| {
        cluster.tell(format!("a flood begins, and cores step only every {gap} µs"));
        let usual = std::mem::replace(&mut cluster.setup.step_gap, gap);
        faults.at(during.end, move |_, cluster| {
            cluster.tell("the flood ends".into());
            cluster.setup.step_gap = usual;
        });
    });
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

fn list(cluster: &mut Cluster, client: ClientIndex, object: &Name, count: usize) {
    for _ in 0..count {
        cluster.submit(client, Call::new(object.clone(), Op::List { after: Name::default(), limit: 1 }));
    }
}

/// Loads both shards of an object's owner, and says whether the director then began to move one.
pub fn heat(cluster: &mut Cluster, object: &str) -> bool {
    cluster.run_for(DIRECTORS_CAUTION);
    let (map, hot) = (cluster.map().clone(), cluster.map().shard_of(object).members[0]);
    cluster.tell(format!("node {hot} gets hot"));
    (0..HOT_REPORTS).any(|_| {
        for shard in map.shards.iter().filter(|shard| shard.members[0] == hot) {
            let id = cluster.id_in(shard.id, "heat");
            (0..HEAT).for_each(|_| _ = cluster.begin(&id, Op::Get { items: false }));
        }
        cluster.poll_until(REPORT_INTERVAL, |cluster| cluster.map().plan.homes != map.plan.homes)
    })
}
