//! Asking an owner directly. Readers of one object share a fetch, if it left late enough for each of them.

use super::{Miss, Replicas};
use crate::context::Link;
use crate::{Fetch, PeerMessage, View};
use lanternfall_model::{MS, Map, Micros, Name, Reign, SECOND, ShardId};
use lanternfall_script::Ticket;

const CHECK_INTERVAL: Micros = 40 * MS;
const PROBE_AFTER: Micros = 100 * MS;
const RESEND_AFTER: Micros = 300 * MS;

#[derive(Clone, Copy)]
pub enum Waiter {
    Handler { shard: ShardId, reign: Reign, handler: u64, ticket: Ticket },
    Scripts(ShardId),
    Peek(u64),
}

#[derive(Default)]
struct Wanted {
    /// When the latest fetch left, and the latest one that settles.
    sent: Micros,
    settle_sent: Micros,
    /// When the oldest fetch that is still unanswered left.
    silent_since: Option<Micros>,
    is_due: bool,
    waiters: Vec<(Miss, Micros, Option<Waiter>)>,
}

#[derive(Default)]
pub struct Fetches {
    wanted: Map<Name, Wanted>,
    due: Vec<Name>,
    next_check: Micros,
    /// Random, so that an answer to an earlier start of this node is not taken for a young one.
    boot: Option<u32>,
}

impl Replicas {
    /// Wakes the waiter, unless its deadline passes first, once a fetch that meets `miss` is answered.
    pub fn fetch(&mut self, id: &Name, miss: Miss, waiter: Option<(Waiter, Micros)>, now: Micros) {
        let wanted = self.fetches.wanted.entry(id.clone()).or_default();
        let until = waiter.map_or(now + SECOND, |(_, deadline)| deadline);
        if waiter.is_some() || wanted.waiters.is_empty() {
            wanted.waiters.push((miss, until, waiter.map(|(waiter, _)| waiter)));
        }
        let sent = if miss.settle { wanted.settle_sent } else { wanted.sent };
        if (sent < miss.since || wanted.silent_since.is_none()) && !std::mem::replace(&mut wanted.is_due, true) {
            self.fetches.due.push(id.clone());
        }
    }

    pub fn handle_fetched(&mut self, fetch: Fetch, view: View) {
        if self.fetches.boot != Some(fetch.boot) {
            return;
        }
        let settled = fetch.settle || view.object.as_ref().is_none_or(|contents| contents.held.is_empty());
        if let (Some(replica), true) = (self.accept(view, fetch.stamp), settled) {
            replica.settled = replica.settled.max(fetch.stamp);
        }
        let Some(wanted) = self.fetches.wanted.get_mut(&fetch.id) else { return };
        wanted.silent_since = Some(wanted.sent);
        wanted.waiters.retain(|(miss, _, waiter)| {
            let is_met = fetch.stamp >= miss.since && (settled || !miss.settle);
            self.woken.extend(waiter.filter(|_| is_met));
            !is_met
        });
        if wanted.waiters.is_empty() {
            self.fetches.wanted.remove(&fetch.id);
        }
    }
}

impl Fetches {
    pub fn hurry(&mut self, shard: ShardId, link: &Link) {
        for (id, wanted) in &mut self.wanted {
            if link.routes.shard_of(id) == shard && !std::mem::replace(&mut wanted.is_due, true) {
                self.due.push(id.clone());
            }
        }
    }

    pub fn flush(&mut self, link: &mut Link) {
        let now = link.now;
        if now >= self.next_check {
            self.next_check = now + CHECK_INTERVAL;
            self.check(link);
        }
        for id in self.due.drain(..) {
            let Some(wanted) = self.wanted.get_mut(&id).filter(|wanted| wanted.is_due) else { continue };
            let boot = *self.boot.get_or_insert_with(|| link.random.u32(..));
            let shard = link.routes.shard_of(&id);
            wanted.is_due = false;
            wanted.silent_since.get_or_insert(now);
            // The two kinds go separately, so that a stuck transfer holds up only those who read its items.
            for settle in [false, true] {
                if wanted.waiters.iter().any(|(miss, ..)| miss.settle == settle) {
                    *(if settle { &mut wanted.settle_sent } else { &mut wanted.sent }) = now;
                    link.counters.fetches += 1;
                    link.send_to_shard(shard, PeerMessage::Fetch(Fetch { id: id.clone(), stamp: now, boot, settle }));
                }
            }
        }
    }

    fn check(&mut self, link: &mut Link) {
        let now = link.now;
        self.wanted.retain(|id, wanted| {
            if wanted.silent_since.is_none_or(|since| now < since + PROBE_AFTER) {
                return true;
            }
            // A watch has no waiter, and every node may have the same one. It repeats its own fetch.
            let is_awaited = wanted.waiters.iter().any(|(.., waiter)| waiter.is_some());
            if is_awaited || wanted.silent_since.is_some_and(|since| now >= since + link.crowd_interval()) {
                link.probe(link.routes.shard_of(id));
            }
            wanted.waiters.retain(|(_, until, _)| now < *until);
            // Every node may be asking for a new script.
            let is_script = wanted.waiters.iter().all(|(.., waiter)| matches!(waiter, Some(Waiter::Scripts(_))));
            let patience = if is_script { RESEND_AFTER.max(link.crowd_interval()) } else { RESEND_AFTER };
            let is_late = |(miss, ..): &(Miss, _, _)| {
                now >= patience + if miss.settle { wanted.settle_sent } else { wanted.sent }
            };
            if is_awaited && wanted.waiters.iter().any(is_late) && !std::mem::replace(&mut wanted.is_due, true) {
                self.due.push(id.clone());
            }
            !wanted.waiters.is_empty()
        });
        if self.wanted.len() < self.wanted.capacity() / 16 {
            self.wanted.shrink_to(self.wanted.capacity() / 4);
        }
    }

    pub fn deadline(&self) -> Option<Micros> {
        if self.due.is_empty() { (!self.wanted.is_empty()).then_some(self.next_check) } else { Some(0) }
    }
}
