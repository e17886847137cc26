//! An operator who takes backups during a storm, as `lanternfall backup` does, and starts again until each succeeds.
//!
//! The requests of one round leave at different times, so that trades move on between one shard's capture and the next.

use crate::archives::{self, Link};
use crate::cluster::{ClientIndex, Cluster, RequestId};
use crate::faults::Faults;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::archive::{Ask, Changes};
use lanternfall_model::backup::{Backup, Captured, Cut, Cutter, Page, Position, Round, Row, Settlement, may_pass};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, Map, Micros, Name, Principal, SECOND};

/// The longest time over which a round's requests leave, and the time between two looks at their answers.
const SPREAD: Micros = 80 * MS;
const POLL: Micros = 20 * MS;
/// A cut may give way to another backup's after this long without a request.
const GIVES_WAY: Micros = 3 * SECOND;
/// An archiver takes further backups of its own accord, until it has so many.
const LINKS_MAX: usize = 8;

/// A complete backup, with its holds and sends settled.
#[derive(Clone, Default)]
pub struct Taken {
    pub began: Micros,
    pub ended: Micros,
    pub captures: Vec<Captured>,
    pub pages: Vec<Page>,
    /// Each object's version as captured. Settling a hold may give its row one that the live object never has.
    pub versions: Map<Name, u64>,
}

impl Taken {
    /// How many handlers and letters it caught under way.
    pub fn unfinished(&self) -> usize {
        self.pages.iter().map(|page| page.handlers.len() + page.letters.len()).sum()
    }

    pub fn total(&self, item: &str) -> u64 {
        self.rows().map(|row| row.object.items.count(item.as_bytes())).sum()
    }

    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.pages.iter().flat_map(|page| &page.rows)
    }
}

struct Taker {
    client: ClientIndex,
    rng: Rng,
    began: Micros,
    cutter: Cutter,
    /// The archive's newest link as it began.
    after: Option<usize>,
}

/// A round of the cut that is under way.
struct Asking {
    round: Round,
    began: Micros,
    /// For each of the round's shards, once it has been asked.
    requests: Vec<Option<RequestId>>,
}

/// A shard's pages so far, and the request for the next unless it has been read.
struct Part {
    form: Form,
    pages: Vec<Changes>,
    request: Option<RequestId>,
}

#[derive(Clone, Copy)]
enum Form {
    Whole,
    Link { since: Option<u64> },
}

impl Form {
    fn request(self, take: u64, after: Option<Position>) -> Backup {
        match self {
            Form::Whole => Backup::PageWithSerials { take, after },
            Form::Link { since } => Backup::Archive(Ask::Changes { take, since, after }),
        }
    }
}

pub fn plan(faults: &mut Faults, cluster: &mut Cluster, at: Micros, rng: Rng) {
    let client = cluster.add_client(Principal::operator(), rng.clone().bool());
    faults.at(at, move |faults, cluster| Taker::begin(client, rng, faults, cluster));
}

impl Taker {
    fn begin(client: ClientIndex, mut rng: Rng, faults: &mut Faults, cluster: &mut Cluster) {
        let after = faults.archive.as_ref().and_then(|archive| archive.links.len().checked_sub(1));
        Taker { client, cutter: Cutter::new(rng.u64(..)), rng, began: cluster.now(), after }
            .begin_round(faults, cluster);
    }

    fn begin_again(mut self, faults: &mut Faults, cluster: &mut Cluster) {
        let at = cluster.now() + self.rng.u64(..2 * SECOND);
        faults.errand_at(at, move |faults, cluster| Taker::begin(self.client, self.rng, faults, cluster));
    }

    fn ask(&self, cluster: &mut Cluster, shard: &Name, request: Backup) -> RequestId {
        cluster.submit(self.client, Call::new(shard.clone(), Op::Backup(Box::new(request))))
    }

    fn begin_round(mut self, faults: &mut Faults, cluster: &mut Cluster) {
        let round = self.cutter.next_round(cluster.map());
        let began = cluster.now() + u64::from(round.pause_ms) * MS;
        let asking = Asking { requests: vec![None; round.shards.len()], round, began };
        faults.errand_at(began, move |faults, cluster| self.cut(asking, faults, cluster));
    }

    fn cut(mut self, mut asking: Asking, faults: &mut Faults, cluster: &mut Cluster) {
        let is_last_chance = cluster.now() >= asking.began + SPREAD;
        for (shard, request) in asking.round.shards.iter().zip(&mut asking.requests).filter(|(_, it)| it.is_none()) {
            let is_due = is_last_chance || self.rng.u8(..3) == 0;
            *request = is_due.then(|| self.ask(cluster, shard, asking.round.request.clone()));
        }
        let answer = |request: &Option<RequestId>| {
            let request = &cluster.requests[(*request)?];
            // This taker looks for answers only now and then.
            let noticed_after = (request.answered_at - asking.began).div_ceil(POLL).saturating_mul(POLL);
            Some((request.outcome.clone()?, (noticed_after / MS) as u32))
        };
        let Some(answers) = asking.requests.iter().map(answer).collect() else {
            return faults.errand_at(cluster.now() + POLL, move |faults, cluster| self.cut(asking, faults, cluster));
        };
        match self.cutter.end_round(answers) {
            Ok(None) => self.begin_round(faults, cluster),
            Ok(Some(cut)) => {
                // A small world is read at once, so this wait is what lets owners change between the cut and its reading.
                let wait = self.rng.u64(..GIVES_WAY);
                faults.errand_at(cluster.now() + wait, move |faults, cluster| self.begin_reading(cut, faults, cluster));
            }
            Err(error) => {
                assert!(may_pass(&error), "a backup failed for good, with {error}");
                self.begin_again(faults, cluster);
            }
        }
    }

    /// An archiver reads each shard twice: whole, and then as a link of its chain.
    fn begin_reading(self, cut: Cut, faults: &mut Faults, cluster: &mut Cluster) {
        let mut forms = vec![Form::Whole; cut.shards.len()];
        if let Some(archive) = &faults.archive {
            let ancestor = |it: &Captured| archive.links[self.after?].ancestor_of((it.first_slot, it.last_slot));
            forms.extend(cut.captures.iter().map(|it| Form::Link { since: ancestor(it).map(|it| it.0.revision) }));
        }
        let part = |(shard, form): (_, Form)| Part {
            form,
            pages: vec![],
            request: Some(self.ask(cluster, shard, form.request(cut.take, None))),
        };
        let parts = cut.shards.iter().cycle().zip(forms).map(part).collect();
        self.read(cut, parts, faults, cluster);
    }

    fn read(self, cut: Cut, mut parts: Vec<Part>, faults: &mut Faults, cluster: &mut Cluster) {
        let take = cut.take;
        for at in 0..parts.len() {
            let (shard, Part { form, pages, request }) = (&cut.shards[at % cut.shards.len()], &mut parts[at]);
            match request.and_then(|request| cluster.outcome(request)).cloned() {
                None => continue,
                Some(Ok(reply)) => {
                    let changes = Changes::of(reply).expect("a request for a page gets one");
                    pages.retain(|_| !changes.page.is_first);
                    pages.push(changes);
                }
                Some(Err(error)) if may_pass(&error) => {}
                Some(Err(error)) if error.code == Code::NotFound => {
                    assert!(cluster.now() >= self.began + GIVES_WAY, "a shard has lost a cut that was in use");
                    cut.shards.iter().for_each(|shard| _ = self.ask(cluster, shard, Backup::Abandon { take }));
                    return self.begin_again(faults, cluster);
                }
                Some(other) => panic!("a backup failed for good, with {other:?}"),
            }
            *request = match pages.last().map(|changes| changes.page.next) {
                Some(None) => None,
                next => Some(self.ask(cluster, shard, form.request(take, next.flatten()))),
            };
            if parts.iter().skip(at % cut.shards.len()).step_by(cut.shards.len()).all(|part| part.request.is_none()) {
                self.ask(cluster, shard, Backup::Abandon { take });
            }
        }
        if parts.iter().any(|part| part.request.is_some()) {
            return faults.soon(cluster, move |faults, cluster| self.read(cut, parts, faults, cluster));
        }
        self.finish(cut, parts, faults, cluster);
    }

    fn finish(mut self, cut: Cut, mut parts: Vec<Part>, faults: &mut Faults, cluster: &mut Cluster) {
        let (linked, settlement) = (parts.split_off(cut.shards.len()), Settlement::of(cut.captures.clone()));
        let pages = parts.into_iter().flat_map(|part| part.pages).map(|changes| changes.page).collect();
        let (began, ended, captures) = (self.began, cluster.now(), cut.captures.clone());
        let mut taken = Taken { began, ended, captures, pages, ..Taken::default() };
        let holds: usize = taken.rows().map(|row| row.holds.len()).sum();
        cluster.tell(format!("a backup is complete, with {holds} holds"));
        taken.versions = taken.rows().map(|row| (row.id.clone(), row.object.version)).collect();
        taken.pages.iter_mut().for_each(|page| settlement.settle(page));
        faults.backups.push(taken);

        let Some(archive) = &mut faults.archive else { return };
        let text = |(captured, part): (_, Part)| archives::text_of(captured, part.pages, &settlement);
        let shards = Vec::from_iter(cut.captures.iter().zip(linked).map(text));
        // An archiver may be killed before it has told every shard.
        for (address, (shard, _)) in cut.shards.iter().zip(&shards).filter(|_| self.rng.u8(..8) > 0) {
            let ask = Ask::Restorable { revision: shard.revision, unix_ms: ended / MS };
            archives::ask(cluster, self.client, address, ask);
        }
        let owners =
            cut.captures.iter().zip(&cut.shards).map(|(it, id)| (it.first_slot, cluster.owner_of(id))).collect();
        archive.links.push(Link { after: self.after, shards, whole: faults.backups.len() - 1, owners });
        if archive.links.len() < LINKS_MAX && (self.rng.bool() || ended < archive.busy_until) {
            self.begin_again(faults, cluster);
        }
    }
}
