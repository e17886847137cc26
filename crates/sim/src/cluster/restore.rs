//! Fills a new cluster from a backup, in the stages of `lanternfall restore`.

use super::{Cluster, Crash};
use fastrand::Rng;
use lanternfall_model::backup::{Backup, Mail, Page, Plans, Round, Script};
use lanternfall_model::backup::{address_of, history_rounds, pieces_of, shard_addresses};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Error, SECOND, Set, script_object_id};

impl Cluster {
    /// Each stage goes in any order. Somewhere among them an owner loses power, and stays down.
    pub fn restore(&mut self, pages: &[Page], rng: &mut Rng) -> Result<(), Error> {
        pages.iter().flat_map(|page| &page.scripts).try_for_each(|script| self.restore_script(script))?;
        let mut requests = Vec::new();
        for mut stage in self.stages(pages) {
            rng.shuffle(&mut stage);
            requests.append(&mut stage);
        }
        let crash_at = rng.usize(..requests.len());
        for (at, (id, request)) in requests.into_iter().enumerate() {
            for piece in pieces_of(request) {
                self.call(&id, Op::Backup(Box::new(piece)))?;
            }
            if let Some(owner) = self.owner_of(&id).filter(|_| at == crash_at) {
                self.crash(owner, Crash::PowerLoss);
                self.run_for(SECOND);
            }
        }
        Ok(())
    }

    fn restore_script(&mut self, Script { creator, name, source, .. }: &Script) -> Result<(), Error> {
        self.call(&script_object_id(creator, name), Op::RestoreScript { source: source.clone() }).map(drop)
    }

    fn stages(&self, pages: &[Page]) -> Vec<Round> {
        let shards = shard_addresses(&self.map);
        let (mut mail, mut dormant) = (Mail::default(), Set::default());
        for letter in pages.iter().flat_map(|page| &page.letters) {
            dormant.insert(letter.from.clone());
            mail.add(letter.clone());
        }
        dormant.extend(pages.iter().flat_map(|page| &page.handlers).map(|handler| handler.object.clone()));
        dormant.extend(pages.iter().flat_map(|page| &page.stores).map(|(object, _)| object.clone()));
        dormant.extend(pages.iter().flat_map(|page| &page.deliveries).map(|(object, _)| object.clone()));
        let (mut objects, mut handlers, mut starts) = (Vec::new(), Vec::new(), Vec::new());
        for page in pages.iter().cloned() {
            for row in page.rows {
                let is_dormant = row.plans.is_some() || dormant.contains(&row.id);
                let Plans { awaits_init, timers, watches } = row.plans.unwrap_or_default();
                objects.push((row.id.clone(), Backup::RestoreObject { object: row.object, is_dormant }));
                handlers.extend(timers.into_iter().map(|timer| (row.id.clone(), Backup::RestoreTimer(timer))));
                starts.extend(is_dormant.then_some((row.id, Backup::Start { awaits_init, watches })));
            }
            handlers.extend(page.stores.into_iter().map(|(object, part)| (object, Backup::RestoreStore(part))));
            handlers.extend(page.deliveries.into_iter().map(|(id, it)| (id, Backup::RestoreDelivery(Box::new(it)))));
            for key in page.keys {
                objects.push((address_of(key.slot, &shards, &self.map).clone(), Backup::RestoreKey(key)));
            }
            objects.extend(page.answers.into_iter().filter_map(|answer| mail.restore_answer(answer)));
            for handler in page.handlers {
                let code = page.sources.iter().find(|source| source.hash == handler.code);
                let code = code.expect("a page holds its handlers' code").clone();
                let caller = handler.caller.and_then(|letter| mail.newly_keyed(letter));
                handlers.push((handler.object, Backup::RestoreHandler { frame: handler.frame, code, caller }));
            }
        }
        let history = history_rounds(pages.iter().flat_map(|page| page.transfers.clone()).collect(), &self.map);
        [objects, handlers].into_iter().chain(history).chain(mail.rounds()).chain([starts]).collect()
    }
}
