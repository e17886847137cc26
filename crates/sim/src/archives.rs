//! An archiver during a storm. It keeps reading the history, and each of its backups is also read as an increment.

use crate::cluster::{ClientIndex, Cluster, RequestId};
use crate::faults::Faults;
use crate::report::Archived;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::archive::chain::{Shard, Text};
use lanternfall_model::archive::{Answer, Ask, Changes, Cursor, Row, Slots, overlap};
use lanternfall_model::backup::{Captured, Settlement, shard_addresses};
use lanternfall_model::{MS, Micros, Name, NodeId, Principal, Slot};
use std::collections::BTreeMap;

/// One backup of an archive.
#[derive(Clone)]
pub struct Link {
    /// Where the one that it follows is in `Archive::links`.
    pub after: Option<usize>,
    /// Each with its pages.
    pub shards: Vec<(Shard, Vec<Text>)>,
    /// Where the whole backup of the same cut is among the run's.
    pub whole: usize,
    /// By first slot, as it ended.
    pub owners: BTreeMap<Slot, Option<NodeId>>,
}

#[derive(Clone, Default)]
pub struct Archive {
    pub links: Vec<Link>,
    pub rows: Vec<Row>,
    pub has_gap: bool,
    /// Until then it takes one backup after another.
    pub busy_until: Micros,
    cursor: Cursor,
}

impl Link {
    pub fn ancestor_of(&self, slots: Slots) -> Option<&(Shard, Vec<Text>)> {
        self.shards.iter().find(|(shard, _)| shard.has_all(slots))
    }
}

/// A capture's pages as an archive keeps them.
pub fn text_of(captured: &Captured, pages: Vec<Changes>, settlement: &Settlement) -> (Shard, Vec<Text>) {
    let texts = Vec::from_iter(pages.into_iter().map(|changes| Text::of(changes, settlement)));
    (Shard::of(captured, texts.iter().map(|text| &text.shard)), texts)
}

pub fn ask(cluster: &mut Cluster, client: ClientIndex, shard: &Name, ask: Ask) -> RequestId {
    cluster.submit(client, Call::new(shard.clone(), ask.into_op()))
}

impl Archive {
    pub fn tally(&self) -> Archived {
        let mut tally = Archived { rows: self.rows.len() as u64, ..Archived::default() };
        for link in &self.links {
            for (shard, _) in link.shards.iter().filter(|(shard, _)| shard.since.is_some()) {
                let before = link.after.and_then(|after| self.links[after].ancestor_of(shard.slots));
                tally.increments += 1;
                tally.across_splits += u64::from(before.is_some_and(|(before, _)| before.slots != shard.slots));
                let owner_in = |link: &Link| link.owners.range(..=shard.slots.0).next_back().map(|(_, owner)| *owner);
                tally.across_owners +=
                    u64::from(link.after.is_some_and(|at| owner_in(&self.links[at]) != owner_in(link)));
            }
        }
        tally
    }

    /// Asks for the next rows of every range, in two parts whose border lies within a shard.
    fn ask_for_rows(&self, client: ClientIndex, cluster: &mut Cluster) -> Vec<RequestId> {
        const BORDER: Slot = Slot::MAX / 7 * 3;
        let (map, mut requests) = (cluster.map().clone(), Vec::new());
        for (address, shard) in shard_addresses(&map).iter().zip(map.slot_ranges()) {
            let own = [(0, BORDER), (BORDER + 1, Slot::MAX)].into_iter().filter_map(|part| overlap(part, shard));
            for (slots, mark) in own.flat_map(|own| self.cursor.within(own)) {
                requests.push(ask(cluster, client, address, Ask::Rows { slots, after: mark.revision }));
            }
        }
        requests
    }

    /// Says whether every shard has given all that it had.
    fn take_rows(&mut self, requests: &[RequestId], cluster: &Cluster) -> bool {
        let mut slots_read = 0;
        for request in requests {
            let answer = cluster.outcome(*request).and_then(|outcome| Answer::of(outcome.clone().ok()?));
            let Some(Answer::Rows(page)) = answer else { continue };
            let Some((first, last)) = page.slots else { continue };
            self.cursor.advance((first, last), page.through);
            self.rows.extend(page.rows);
            self.has_gap |= page.lost_until_ms.is_some();
            slots_read += if page.is_last { u64::from(last - first) + 1 } else { 0 };
        }
        slots_read == 1 << Slot::BITS
    }

    /// Reads the rest from a healthy cluster, and says whether that was possible.
    pub fn catch_up(&mut self, cluster: &mut Cluster) -> bool {
        let client = cluster.add_client(Principal::operator(), false);
        (0..100).any(|_| {
            let requests = self.ask_for_rows(client, cluster);
            requests.iter().for_each(|request| _ = cluster.wait(*request));
            self.take_rows(&requests, cluster)
        })
    }
}

pub fn plan(faults: &mut Faults, cluster: &mut Cluster, end: Micros, mut rng: Rng) {
    faults.archive = Some(Archive { busy_until: end, ..Archive::default() });
    let client = cluster.add_client(Principal::operator(), rng.bool());
    let start = cluster.now() + rng.u64(..=(end - cluster.now()) / 4);
    faults.errand_at(start, move |faults, cluster| read_history(client, rng, end, faults, cluster));
}

/// Reads the history every so often until `end`. A request that is late is given up, as by an archiver that is killed.
fn read_history(client: ClientIndex, mut rng: Rng, end: Micros, faults: &mut Faults, cluster: &mut Cluster) {
    let requests = faults.archive.as_ref().map(|archive| archive.ask_for_rows(client, cluster)).unwrap_or_default();
    faults.errand_at(cluster.now() + rng.u64(5 * MS..1_500 * MS), move |faults, cluster| {
        faults.archive.iter_mut().for_each(|archive| _ = archive.take_rows(&requests, cluster));
        if cluster.now() < end {
            read_history(client, rng, end, faults, cluster);
        }
    });
}
