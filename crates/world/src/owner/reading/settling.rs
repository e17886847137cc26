//! Requests and scripts' reads that wait for the verdicts of an object's undecided transfers.

use crate::Goods;
use crate::context::Context;
use crate::owner::Owner;
use crate::pool::{Charge, Pool};
use crate::request::{Caller, Job};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Code, MS, Map, Micros, Name, limits};
use lanternfall_script::Ticket;
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
pub struct Unsettled {
    by_object: Map<Name, BTreeMap<Goods, Waiters>>,
    pub count: usize,
    /// The requests among them, by the shard that has the oldest verdict to give.
    requests: Pool,
    /// Objects with waiters, of which a change has been saved.
    pub released: Vec<Name>,
}

impl Unsettled {
    #[inline]
    pub fn mark(&mut self, id: &Name) {
        if self.count > 0 && self.by_object.contains_key(id) {
            self.released.push(id.clone());
        }
    }

    /// Takes out the session's burn, delete or guarded write, and says since when it has waited.
    pub fn take_head_of_lane(&mut self, id: &Name, session: u64) -> Option<(Micros, Job)> {
        let is_head = |job: &Job| job.client == session && job.bars_its_lane();
        let place_in =
            |waiters: &Waiters| waiters.iter().rposition(|it| matches!(&it.2, Settling::Request(it) if is_head(&it.0)));
        let (goods, at) =
            self.by_object.get(id)?.iter().find_map(|(goods, waiters)| Some((*goods, place_in(waiters)?)))?;
        let (since, Settling::Request(waiting)) = self.take(id, goods, at)? else { return None };
        Some((since, waiting.0))
    }

    /// All requests that wait.
    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        let waiters = self.by_object.values().flat_map(BTreeMap::values).flatten();
        waiters.filter_map(|(.., waiter)| if let Settling::Request(it) = waiter { Some(&it.0) } else { None })
    }

    pub fn awaited_goods(&self, id: &Name) -> Vec<Goods> {
        self.by_object.get(id).into_iter().flat_map(|by_goods| by_goods.keys().copied()).collect()
    }

    /// Takes out the waiter at `at`.
    fn take(&mut self, id: &Name, goods: Goods, at: usize) -> Option<(Micros, Settling)> {
        let by_goods = self.by_object.get_mut(id)?;
        let (_, since, waiter) = by_goods.get_mut(&goods)?.remove(at)?;
        if by_goods[&goods].is_empty() && by_goods.remove(&goods).is_some() && by_goods.is_empty() {
            self.by_object.remove(id);
        }
        self.count -= 1;
        Some((since, waiter))
    }

    pub fn add(&mut self, (id, goods): (&Name, Goods), revision: u64, now: Micros, waiter: Settling) {
        self.by_object.entry(id.clone()).or_default().entry(goods).or_default().push_back((revision, now, waiter));
        self.count += 1;
    }
}

pub enum Settling {
    Request(Box<(Job, Charge)>),
    Read(u64, Ticket),
}

/// Who waits for the holds up to which revision, and since when. Oldest first.
type Waiters = VecDeque<(u64, Micros, Settling)>;

pub fn is_get(job: &Job) -> bool {
    matches!(job.op, Op::Get { .. })
}

/// The goods on whose verdicts a request's outcome may rest.
fn goods_of(op: &Op) -> Goods {
    let (Some(supply), None) = (op.supply(), op.if_version()) else { return Goods::All };
    let mut items = supply.burn.iter().chain(supply.mint.iter()).map(|(name, _)| Goods::item(name));
    items.next().filter(|first| items.all(|other| other == *first)).unwrap_or(Goods::All)
}

impl Owner {
    /// Does the request once the transfers that are undecided now have their verdicts.
    pub(in crate::owner) fn wait_until_settled(&mut self, job: Job, cx: &mut Context) {
        let oldest = self.books.holds_on(&job.object).first();
        let awaited = u64::from(oldest.map_or(self.books.shard, |hold| cx.link.routes.shard_of(&hold.coordinator)));
        if !self.readers.unsettled.requests.has_room(&awaited.into(), 1, 2 * self.books.capacities.settling_requests) {
            return self.refuse_for_load(job, "too many requests are waiting for undecided transfers", cx);
        }
        self.bar_lane(&job);
        if is_get(&job) {
            self.books.doubts.begin_read(&job.object);
        }
        self.readers.unsettled.add(
            (&job.object.clone(), goods_of(&job.op)),
            self.books.revision_of(&job.object),
            cx.link.now,
            Settling::Request(Box::new((job, self.readers.unsettled.requests.charge(awaited, 1)))),
        );
    }

    pub(super) fn wake_when_settled(&mut self, id: &Name, goods: Goods, handler: u64, ticket: Ticket, cx: &Context) {
        self.readers.unsettled.add(
            (id, goods),
            self.books.revision_of(id),
            cx.link.now,
            Settling::Read(handler, ticket),
        );
    }

    /// Whether the object's changes up to `revision` are saved, and so are the verdicts of the goods' transfers among them.
    pub(in crate::owner) fn has_settled(&self, id: &Name, goods: Goods, revision: u64) -> bool {
        self.books.saved_revision() >= revision && self.books.saved_row(id).is_settled_up_to(revision, goods)
    }

    pub(in crate::owner) fn pop_settling(
        &mut self,
        id: &Name,
        goods: Goods,
        is_due: impl Fn(&Owner, u64, Micros) -> bool,
    ) -> Option<(Micros, Settling)> {
        let &(revision, since, _) = self.readers.unsettled.by_object.get(id)?.get(&goods)?.front()?;
        is_due(self, revision, since).then(|| self.readers.unsettled.take(id, goods, 0))?
    }

    /// Drops the waiters whose askers have given up.
    pub(in crate::owner) fn expire_settling(&mut self, cx: &mut Context) {
        let now = cx.link.now;
        let awaited =
            self.readers.unsettled.by_object.iter().flat_map(|(id, it)| it.keys().map(|goods| (id.clone(), *goods)));
        for (id, goods) in awaited.collect::<Vec<_>>() {
            while let Some((_, waiter)) =
                self.pop_settling(&id, goods, |_, _, since| now > since + u64::from(limits::TIMEOUT_MS) * MS)
            {
                if let Settling::Request(waiting) = waiter
                    && let (job, _) = *waiting
                    && matches!(job.caller, Caller::Client(..))
                {
                    self.unbar_lane(&job);
                    if is_get(&job) {
                        self.books.doubts.end_read(&id);
                    }
                    self.refuse(job, Code::Refused.because(format!("a transfer of {id} is still undecided")), 0, cx);
                }
            }
        }
    }
}
