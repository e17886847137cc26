//! A ledger's running totals must equal a recount, and its flags must agree with its tables.

use super::{KeyUse, Ledger, outcome_bytes};
use crate::invariants::{Findings, invariant};
use lanternfall_model::{Map, Name};

impl Ledger {
    /// Returns about how many rows it has looked at.
    pub(crate) fn check_totals(&self, findings: &mut Findings) -> usize {
        self.check_sizes(findings);
        self.check_key_use(findings);
        let flagged = self.objects.iter().filter(|(_, object)| object.has_holds).map(|(id, _)| id);
        let held = self.holds.iter().map(|(id, _)| id).filter(|id| self.objects.get(id).is_some());
        findings.compare("an object is flagged if it has holds", flagged, held, |id| id.to_string());
        for (id, saved) in self.handlers.iter() {
            let (is_kept, object) = (
                self.scripts.get(&saved.start.script).is_some_and(|it| it.outlined().is_none()),
                &saved.start.event.object,
            );
            invariant!(findings, "a logged handler's code is kept", is_kept, "handler {id} of {object}");
        }
        let deliveries = self.totals.waiting_deliveries + self.totals.failed_deliveries;
        self.objects.len() + self.keys.len() + self.handlers.len() + self.kinds.len() + deliveries
    }

    /// Counts as a node does that loads a snapshot.
    fn check_sizes(&self, findings: &mut Findings) {
        let mut recount = Ledger {
            objects: self.objects.clone(),
            kinds: self.kinds.clone(),
            scripts: self.scripts.clone(),
            plans: self.plans.clone(),
            sensors: self.sensors.clone(),
            stores: self.stores.clone(),
            undelivered: self.undelivered.clone(),
            ..Ledger::default()
        };
        if recount.count_sizes().is_none() {
            return findings.add("each row has an object, and each object a kind", "the ledger".into());
        }
        fn rows(sizes: &Map<Name, usize>) -> impl Iterator<Item = (&Name, &usize)> {
            sizes.iter().filter(|(_, size)| **size > 0)
        }
        for (what, kept, counted) in [
            ("objects", &self.sizes, &recount.sizes),
            ("stores", &self.store_sizes, &recount.store_sizes),
            ("deliveries", &self.undelivered_sizes, &recount.undelivered_sizes),
        ] {
            let subject = |(creator, size): &(&Name, &usize)| format!("{size} bytes for the {what} of {creator}");
            findings.compare("a creator's sizes equal a recount", rows(kept), rows(counted), subject);
        }
        let [kept, counted] = [self.totals, recount.totals]
            .map(|it| [it.bytes, it.code_bytes, it.timers, it.waiting_deliveries, it.failed_deliveries]);
        invariant!(findings, "the totals equal a recount", kept == counted, "{kept:?}, in place of {counted:?}");
        let (kept, counted) = (&self.refused_senders, &recount.refused_senders);
        findings.compare("refused sends equal a recount", kept, counted, |row| format!("{row:?}"));
        let [kept, counted] = [self, &recount].map(|it| it.attachments.iter());
        findings.compare("attachments equal a recount", kept, counted, |(avatar, _)| avatar.to_string());
        let [kept, counted] = [self, &recount].map(|it| it.script_ids.iter());
        findings.compare("scripts' ids equal a recount", kept, counted, |(id, ())| id.to_string());
        findings.compare("bare names equal a recount", &self.bare_names, &recount.bare_names, |id| id.to_string());
    }

    fn check_key_use(&self, findings: &mut Findings) {
        let mut recount = Map::<u64, KeyUse>::default();
        for (_, key) in self.keys.iter() {
            let used = recount.entry(key.holder).or_default();
            used.keys += 1;
            used.bytes += outcome_bytes(&key.outcome);
        }
        let (kept, counted) = (self.key_use.sums(), self.key_use.recount());
        invariant!(findings, "the keys' sums equal a recount", kept == counted, "{kept:?}, in place of {counted:?}");
        let row = |(holder, used): (&u64, &KeyUse)| (*holder, used.keys, used.bytes);
        let (kept, counted) = (self.key_use.iter().map(row), recount.iter().map(row));
        findings.compare("a holder's keys equal a recount", kept, counted, |(holder, keys, bytes)| {
            format!("{keys} keys and {bytes} bytes of holder {holder}")
        });
    }
}
