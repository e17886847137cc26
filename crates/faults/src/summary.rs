//! What a run did, so that a clean verdict can be weighed.

use crate::check::{Fate, History, is_expired, is_final};
use crate::record::Entry;
use lanternfall_model::{MS, SECOND};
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
    pub forwarded: u64,
    /// For each kind of call, how many handlers were seen suspended in it just before their owner was killed.
    pub ambushed: BTreeMap<String, usize>,
    /// The ages in seconds at which node-made keys got `expired`, and at which they still got their outcome.
    expired_s: Vec<u64>,
    remembered_s: Vec<u64>,
    backups: usize,
    failed_backups: usize,
}

impl Summary {
    pub fn of(entries: &[Entry]) -> Summary {
        let (history, mut summary) = (History::of(entries), Summary::default());
        for request in &history.requests {
            summary.seconds = summary.seconds.max(request.done / MS / 1_000);
            summary.requests += 1;
            summary.resends += request.calls.len() - 1;
            summary.purchases += usize::from(request.event() == "buy" && request.result()["serial"].is_u64());
            for call in request.calls.iter().filter(|call| call.keyed && request.has_made_key()) {
                let age_s = (call.sent - request.sent) / SECOND;
                summary.expired_s.extend(is_expired(call).then_some(age_s));
                summary.remembered_s.extend(call.outcome.as_ref().is_some_and(is_final).then_some(age_s));
            }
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
                Entry::Backup(backup) if backup.objects.is_ok() => summary.backups += 1,
                Entry::Backup(_) => summary.failed_backups += 1,
                Entry::Forwarded { count } => summary.forwarded = *count,
                _ => {}
            }
        }
        summary
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { seconds, requests, resends, purchases, fates, faults, failovers, ambushed, .. } = self;
        writeln!(f, "{requests} requests and {resends} keyed resends in {seconds} s: {fates:?}")?;
        writeln!(f, "{purchases} purchases; {failovers} faults were seen to move an object to another owner")?;
        for (kind, (count, repair_ms)) in faults {
            writeln!(f, "{count:>4} × {kind}, all ready within {repair_ms} ms of healing")?;
        }
        let (oldest, expired) = (self.remembered_s.iter().max().unwrap_or(&0), self.expired_s.len());
        let youngest = self.expired_s.iter().min().map(|age_s| format!(", from {age_s} s old")).unwrap_or_default();
        writeln!(f, "node-made keys were answered until {oldest} s old, and {expired} had expired{youngest}")?;
        writeln!(f, "{} backups, and {} that failed", self.backups, self.failed_backups)?;
        writeln!(f, "{} bundles were forwarded since the switches last started", self.forwarded)?;
        writeln!(f, "handlers suspended when their owner was killed: {ambushed:?}")
    }
}
