//! What a run did, so that a clean verdict can be weighed.

use crate::check::{Fate, History};
use crate::record::Entry;
use lanternfall_model::MS;
use std::collections::BTreeMap;
use std::fmt;

#[derive(Default)]
pub struct Summary {
    seconds: u64,
    requests: usize,
    resends: usize,
    pub purchases: usize,
    fates: BTreeMap<&'static str, usize>,
    /// For each kind, how many there were and the longest that the cluster took to be ready after one, in ms.
    faults: BTreeMap<String, (usize, u64)>,
    pub failovers: usize,
    /// For each kind of call, how many handlers were seen suspended in it just before their owner was killed.
    pub ambushed: BTreeMap<String, usize>,
}

impl Summary {
    pub fn of(entries: &[Entry]) -> Summary {
        let (history, mut summary) = (History::of(entries), Summary::default());
        for request in &history.requests {
            summary.seconds = summary.seconds.max(request.done / MS / 1_000);
            summary.requests += 1;
            summary.resends += request.calls.len() - 1;
            summary.purchases += usize::from(request.event() == "buy" && request.result()["serial"].is_u64());
            let fate = match request.fate {
                Fate::Answered(_) => "answered",
                Fate::Refused(code) => code.as_str(),
                Fate::Unknown => "unknown",
            };
            *summary.fates.entry(fate).or_default() += 1;
        }
        for entry in entries {
            match entry {
                Entry::Fault(fault) => {
                    let (count, repair_ms) = summary.faults.entry(fault.kind.clone()).or_default();
                    (*count, *repair_ms) = (*count + 1, (*repair_ms).max((fault.repaired - fault.healed) / MS));
                    summary.failovers += usize::from(fault.failed_over);
                }
                Entry::Ambushed { requests, .. } => {
                    for request in requests.iter().filter_map(|token| history.request(*token)) {
                        *summary
                            .ambushed
                            .entry(request.args()["kind"].as_str().unwrap_or_default().into())
                            .or_default() += 1;
                    }
                }
                _ => {}
            }
        }
        summary
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { seconds, requests, resends, purchases, fates, faults, failovers, ambushed } = self;
        writeln!(f, "{requests} requests and {resends} keyed resends in {seconds} s: {fates:?}")?;
        writeln!(f, "{purchases} purchases; {failovers} faults were seen to move an object to another owner")?;
        for (kind, (count, repair_ms)) in faults {
            writeln!(f, "{count:>4} × {kind}, all ready within {repair_ms} ms of healing")?;
        }
        writeln!(f, "handlers suspended when their owner was killed: {ambushed:?}")
    }
}
