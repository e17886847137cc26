//! An operator who takes backups during a storm, as `lanternfall backup` does, and starts again until each succeeds.
//!
//! The requests of one round leave at different times, so that trades move on between one shard's capture and the next.

use crate::cluster::{ClientIndex, Cluster, RequestId};
use crate::faults::Faults;
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::backup::{Backup, Captured, FREEZE_MS, Page, Row, Settlement, cover_the_world, shard_addresses};
use lanternfall_model::protocol::{Op, Reply};
use lanternfall_model::{Code, Map, Micros, Name, Principal, SECOND};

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

/// One try at a backup.
struct Taker {
    client: ClientIndex,
    rng: Rng,
    take: u64,
    shards: Vec<Name>,
    round: Backup,
    unsent: Vec<(Name, Backup)>,
    asked: Vec<RequestId>,
    taken: Taken,
}

pub fn plan(faults: &mut Faults, cluster: &mut Cluster, at: Micros, rng: Rng) {
    let client = cluster.add_client(Principal::operator(), rng.clone().bool());
    faults.at(at, move |faults, cluster| Taker::begin(client, rng, faults, cluster));
}

impl Taker {
    fn begin(client: ClientIndex, mut rng: Rng, faults: &mut Faults, cluster: &mut Cluster) {
        let (take, shards) = (rng.u64(..), shard_addresses(cluster.map()));
        let round = Backup::Freeze { take, ms: rng.u32(250..=FREEZE_MS) };
        let taken = Taken { began: cluster.now(), ..Taken::default() };
        let mut taker =
            Taker { client, rng, take, shards, round: round.clone(), unsent: Vec::new(), asked: Vec::new(), taken };
        taker.begin_round(round);
        taker.proceed(faults, cluster);
    }

    fn begin_round(&mut self, request: Backup) {
        self.unsent = self.shards.iter().map(|shard| (shard.clone(), request.clone())).collect();
        self.rng.shuffle(&mut self.unsent);
        self.round = request;
    }

    fn proceed(mut self, faults: &mut Faults, cluster: &mut Cluster) {
        if self.unsent.is_empty() && self.asked.iter().all(|request| cluster.outcome(*request).is_some()) {
            let (take, has_failed) = (self.take, !self.read_answers(cluster));
            match self.round {
                Backup::Abandon { .. } => {
                    // Takers that never paused could spoil each other's freezes for ever.
                    let at = cluster.now() + self.rng.u64(..2 * SECOND);
                    return faults
                        .errand_at(at, move |faults, cluster| Taker::begin(self.client, self.rng, faults, cluster));
                }
                _ if has_failed => self.begin_round(Backup::Abandon { take }),
                Backup::Freeze { .. } => self.begin_round(Backup::Capture { take }),
                Backup::Capture { .. } if cover_the_world(&self.taken.captures) => {
                    self.begin_round(Backup::Page { take, at: 0 })
                }
                Backup::Capture { .. } => self.begin_round(Backup::Abandon { take }),
                _ if self.unsent.is_empty() => return self.finish(faults, cluster),
                _ => {}
            }
        }
        for (shard, request) in self.unsent.split_off(self.rng.usize(..self.unsent.len().max(1))) {
            self.asked.push(cluster.submit(self.client, Call::new(shard, Op::Backup(Box::new(request)))));
        }
        faults.soon(cluster, move |faults, cluster| self.proceed(faults, cluster));
    }

    /// Says whether all the requests of the round succeeded.
    fn read_answers(&mut self, cluster: &Cluster) -> bool {
        self.asked.drain(..).all(|request| {
            match cluster.outcome(request).expect("the round is over").clone() {
                Ok(Reply::Captured(captured)) => self.taken.captures.push(*captured),
                Ok(Reply::Page(page)) => {
                    let shard = cluster.requests[request].object.clone();
                    self.unsent.extend(page.next.map(|at| (shard, Backup::Page { take: self.take, at })));
                    self.taken.pages.push(*page);
                }
                Ok(_) => {}
                Err(error) => {
                    let may_pass =
                        matches!(error.code, Code::Conflict | Code::Overloaded | Code::Refused | Code::Timeout);
                    assert!(may_pass, "a backup failed for good, with {error}");
                    return false;
                }
            }
            true
        })
    }

    fn finish(mut self, faults: &mut Faults, cluster: &mut Cluster) {
        let holds: usize = self.taken.rows().map(|row| row.holds.len()).sum();
        cluster.tell(format!("a backup is complete, with {holds} holds"));
        self.taken.versions = self.taken.rows().map(|row| (row.id.clone(), row.object.version)).collect();
        let settlement = Settlement::of(self.taken.captures.clone());
        self.taken.pages.iter_mut().for_each(|page| settlement.settle(page));
        faults.backups.push(Taken { ended: cluster.now(), ..self.taken });
    }
}
