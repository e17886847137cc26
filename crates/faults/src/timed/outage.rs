//! Isolation, timed: at 70% of peak load one node fails, and the probes show who felt it and for how long.

use super::{Background, READ_TIMEOUT_MS, brief, quantile_ms, report_of, start_probes, succeeded};
use crate::driver::Driver;
use crate::local::{Layout, Local};
use crate::nemesis::{Kind, Nemesis};
use crate::record::{self, Call, Entry, Fault};
use crate::run::Faults;
use anyhow::{Context, Result, ensure};
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Micros, Name, SECOND};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;
use tokio::time::sleep;

const HOLD: Duration = Duration::from_secs(3);
/// The quiet time before a fault, with which the time during it is compared.
const CALM: Micros = 3 * SECOND;
/// Requests sent this soon after the harness read its clock may have beaten the fault.
const ONSET: Micros = 10 * MS;

/// How one fault was felt. Times are in milliseconds.
#[derive(Debug)]
pub struct Outage {
    kind: String,
    /// Until the last of the node's objects answered again.
    back_after: f64,
    /// Probes that needed none of the node's objects: their errors, and their p99 before and during the fault.
    bystander_errors: usize,
    bystanders: usize,
    p99_before: f64,
    p99_during: f64,
    /// The longest that a probe on another node, reading one of this node's objects, took to answer or fail.
    dependent_slowest: f64,
    /// Of all probes, from the healing until a second after the node was ready.
    rejoin_errors: usize,
    rejoin_slowest: f64,
}

impl Outage {
    pub fn of(fault: &Fault, entries: &[Entry]) -> Outage {
        let calls = entries.iter().filter_map(|entry| if let Entry::Call(call) = entry { Some(call) } else { None });
        let probes: Vec<_> = calls.filter(|call| matches!(call.op, Op::Event { .. })).collect();
        let is_hit = |object: &str| fault.owners.get(object).is_some_and(|owner| fault.nodes.contains(owner));
        let reads_hit = |call: &Call| matches!(&call.op, Op::Event { args, .. } if args.to_json()["peer"].as_str().is_some_and(is_hit));
        let sent_in = |times: std::ops::Range<Micros>, wanted: &dyn Fn(&Call) -> bool| -> Vec<&Call> {
            probes.iter().copied().filter(|call| times.contains(&call.sent) && wanted(call)).collect()
        };
        let stands_by = |call: &Call| !is_hit(&call.object) && !reads_hit(call);
        let during = sent_in(fault.began..fault.healed, &stands_by);
        let dependent = sent_in(fault.began..fault.healed, &|call| !is_hit(&call.object) && reads_hit(call));
        let rejoin = sent_in(fault.healed..fault.repaired + SECOND, &|_| true);
        let mut back = BTreeMap::<&Name, Micros>::new();
        for call in sent_in(fault.began + ONSET..fault.healed, &|call| is_hit(&call.object)) {
            let first = back.entry(&call.object).or_insert(Micros::MAX);
            *first = if succeeded(call) { call.done.min(*first) } else { *first };
        }
        Outage {
            kind: fault.kind.clone(),
            back_after: back.values().max().map_or(f64::NAN, |last| (last - fault.began) as f64 / MS as f64),
            bystander_errors: during.iter().filter(|call| !succeeded(call)).count(),
            bystanders: during.len(),
            p99_before: quantile_ms(&sent_in(fault.began.saturating_sub(CALM)..fault.began, &stands_by), 0.99),
            p99_during: quantile_ms(&during, 0.99),
            dependent_slowest: quantile_ms(&dependent, 1.0),
            rejoin_errors: rejoin.iter().filter(|call| !succeeded(call)).count(),
            rejoin_slowest: quantile_ms(&rejoin, 1.0),
        }
    }

    pub fn misses(&self) -> Vec<&'static str> {
        let goals = [
            ("back within 1 s", self.back_after <= 1_000.0),
            ("no bystander errors", self.bystander_errors == 0),
            ("bystanders' p99 at most doubles", self.p99_during <= 2.0 * self.p99_before),
            // The script's deadline, and then as long for its reply as any request is allowed.
            ("answer or timeout by the deadline", self.dependent_slowest <= READ_TIMEOUT_MS as f64 + 50.0),
        ];
        goals.into_iter().filter(|(_, met)| !met).map(|(goal, _)| goal).collect()
    }
}

impl fmt::Display for Outage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outage { kind, back_after, bystander_errors, bystanders, p99_before, p99_during, .. } = self;
        write!(f, "{kind:<8} back after {back_after:4.0} ms; bystanders {bystander_errors}/{bystanders} errors, ")?;
        write!(f, "p99 {p99_before:.1} -> {p99_during:.1} ms; dependents within {:.0} ms; ", self.dependent_slowest)?;
        write!(f, "rejoining {} errors, within {:.0} ms", self.rejoin_errors, self.rejoin_slowest)?;
        self.misses().iter().try_for_each(|goal| write!(f, "; MISSED {goal}"))
    }
}

pub async fn run(layout: Layout, background: Background, faults: Faults) -> Result<()> {
    let kinds = if faults.kinds.is_empty() { vec![Kind::Kill, Kind::Pause] } else { faults.kinds };
    let proxied = kinds.iter().any(|kind| kind.needs_proxies());
    let mut cluster = Local::start(layout, proxied, 0).await?;
    let rate = 0.7 * background.peak(&cluster).await?;
    let driver = Driver::connect(&cluster.file, cluster.via.clone()).await?;
    let lane = start_probes(&driver).await?;
    let count = kinds.len() * faults.rounds;
    let mut bench = background.start_and_await(&cluster, rate, 5 + 12 * count as u64).await?;

    let (objects, mut nemesis) = (driver.objects.lock().unwrap().clone(), Nemesis { cluster: &mut cluster, lane });
    for (kind, object) in kinds.iter().cycle().zip(objects.iter().cycle()).take(count) {
        sleep(Duration::from_micros(CALM + 2 * SECOND)).await;
        let mut fault = Fault::default();
        for object in &objects {
            let owner = driver.http.owner(driver.http.nodes()[0], object).await;
            fault.owners.insert(object.clone(), owner.with_context(|| format!("{object} has no owner"))?);
        }
        ensure!(nemesis.strike(*kind, object, HOLD, fault).await?, "the cluster did not come back after {kind:?}");
        ensure!(bench.try_wait()?.is_none(), "the load ended before the faults did");
    }
    let report = report_of(bench).await?;
    driver.finish().await;

    println!("load, through all faults: {}", brief(&report));
    let entries = driver.record.entries();
    record::save(&entries, &cluster.layout.dir.join("record.jsonl"))?;
    let faults = entries.iter().filter_map(|entry| if let Entry::Fault(fault) = entry { Some(fault) } else { None });
    let outages: Vec<_> = faults.map(|fault| Outage::of(fault, &entries)).collect();
    outages.iter().for_each(|outage| println!("{outage}"));
    ensure!(report["wrong"] == 0 && report["conserved"] == true, "the load got a wrong answer");
    ensure!(outages.iter().all(|outage| outage.misses().is_empty()), "some goals were missed");
    Ok(())
}
