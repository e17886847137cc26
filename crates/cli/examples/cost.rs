//! Runs a workload on eight simulated nodes in one thread, for a profiler. Virtual time keeps the work the same on a busy
//! machine, and under valgrind. `scripts/count` runs it there, and counts only what the nodes do.
//!
//! Usage: `cost FOLDER RATE OBJECTS WARM_UP_MS MEASURED_MS`

use anyhow::{Result, bail, ensure};
use lanternfall_bench::creators::{self, Creators};
use lanternfall_bench::workload::{self, Outline, Pace, Place, Workload};
use lanternfall_client::Call;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Principal};
use lanternfall_sim::cluster::{Cluster, Setup};
use std::path::Path;
use std::sync::Arc;

#[expect(dead_code, reason = "no budget follows the count here")]
#[path = "../src/memory/counted.rs"]
mod counted;
#[path = "../src/memory/recent_first.rs"]
mod recent_first;

#[global_allocator]
static ALLOCATOR: recent_first::RecentFirst = recent_first::RecentFirst;

const LANES: usize = 4;
/// A workload puts avatars online in proportion to its rate. With fewer, their replicas are warm sooner.
const SHARE_ONLINE: f64 = 0.1;

struct Load {
    cluster: Cluster,
    /// Each with its client.
    lanes: Vec<(Workload, usize)>,
    rate: f64,
    now_ms: u64,
}

impl Load {
    fn fill(&mut self, objects: u64) -> Result<()> {
        let (workload, client) = &self.lanes[0];
        for number in 1..=objects {
            let (id, create) = workload.object(number)?;
            self.cluster.submit(*client, Call::new(id, Op::Create(create.into())));
            if number % 2_000 == 0 {
                self.cluster.run_for(10 * MS);
            }
        }
        self.cluster.run_for(200 * MS);
        Ok(())
    }

    fn drive(&mut self, span_ms: u64) -> Result<Vec<usize>> {
        let mut requests = Vec::new();
        for ms in self.now_ms..self.now_ms + span_ms {
            for (workload, client) in &self.lanes {
                for (position, stream) in workload.outline.streams.iter().enumerate() {
                    let Pace::Share(share) = stream.pace else { continue };
                    let due_by = |ms: u64| (ms as f64 / 1e3 * share * self.rate / LANES as f64) as u64;
                    for _ in due_by(ms)..due_by(ms + 1) {
                        let (id, op) = workload.request(position, 0, ms as f64)?;
                        requests.push(self.cluster.submit(*client, Call::new(id, op)));
                    }
                }
            }
            self.cluster.run_for(MS);
        }
        self.now_ms += span_ms;
        Ok(requests)
    }
}

#[inline(never)]
fn measured(load: &mut Load, span_ms: u64) -> Result<Vec<usize>> {
    std::hint::black_box(load.drive(span_ms))
}

fn main() -> Result<()> {
    recent_first::keep_freed_blocks();
    let [_, folder, rate, objects, warm_up_ms, measured_ms] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: cost FOLDER RATE OBJECTS WARM_UP_MS MEASURED_MS")
    };
    let (folder, rate, objects) = (Path::new(folder), rate.parse()?, objects.parse()?);
    let setup = Setup {
        snapshot_after_bytes: 64 << 20,
        checks_contract: false,
        checks_invariants: false,
        ..Setup::on_machines(8, 4, 4)
    };
    let mut load = Load { cluster: Cluster::ready(setup), lanes: Vec::new(), rate, now_ms: 0 };
    let scripts = workload::scripts(folder, objects, None)?;
    let creators = Arc::new(Creators::new(Outline::read(folder)?.creators(&scripts), &scripts));
    for lane in 0..LANES {
        let (map, creators) = (load.cluster.map().clone(), creators.clone());
        let place =
            Place { objects, rate: rate * SHARE_ONLINE, seed: 1, variant: None, lane, lanes: LANES, creators, map };
        let workload = Workload::load(folder, place.clone())?;
        workload.setup()?;
        let client = load.cluster.add_client(Principal::operator(), false);
        if lane == 0 {
            let alone = Place { lanes: 1, ..place.clone() };
            for deploy in creators::Authors::find(&workload, &alone, 1)?.deploys(&alone, &scripts) {
                let request = load.cluster.submit(client, deploy);
                load.cluster.wait(request)?;
            }
        }
        load.lanes.push((workload, client));
    }
    load.fill(objects)?;
    load.drive(warm_up_ms.parse()?)?;
    println!("The cluster is warm. Attach a profiler, and press Enter.");
    // Valgrind takes commands only while the program runs.
    let reader = std::thread::spawn(|| std::io::stdin().lines().next());
    while !reader.is_finished() {
        std::thread::yield_now();
    }
    let requests = measured(&mut load, measured_ms.parse()?)?;
    load.cluster.run_for(300 * MS);
    let failed = requests.iter().map(|request| load.cluster.outcome(*request)).find(|it| !matches!(it, Some(Ok(_))));
    ensure!(failed.is_none(), "a request ended in {failed:?}");
    println!("{} requests", requests.len());
    Ok(())
}
