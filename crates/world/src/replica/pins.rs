//! The replicas that watches and scripts keep subscribed, and the pace at which they subscribe.
//!
//! A start, a failover or a reset can leave all of a node's pins with no subscription at once. So each shard's pins wait in
//! a set, and only a window of them is asked for at a time. The shards share the node's window equally, so a silent one
//! holds up no other. After a loss a shard's window is one pin wide, until a view comes from it.
//!
//! A pin that has had its first view costs nothing until its shard's cover ends.

use super::{Replica, Replicas};
use crate::context::Link;
use crate::invariants::{Findings, invariant};
use crate::resends::Sent;
use crate::{Pace, Parts};
use indexmap::{IndexMap, IndexSet};
use lanternfall_model::{Micros, Name, SECOND, Seeded, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// How often each shard's stream is checked for having fallen silent.
const SILENCE_CHECK_INTERVAL: Micros = SECOND;
/// A step subscribes to no more than this, so that the first views do not all come back in one step either. It also
/// releases no more abandoned pins.
const PINS_PER_STEP: usize = 1_000;

#[derive(Clone, Copy)]
pub struct Pin {
    /// How many watches and scripts hold it.
    count: u32,
    pace: Pace,
    /// Whose `ShardPins` has it. After a split that may still be the parent.
    shard: ShardId,
}

/// Each pin is in one of these.
#[derive(Default)]
struct ShardPins {
    /// The newest goes first, so a new watch does not wait for the backlog of a failover.
    waiting: IndexSet<Name, Seeded>,
    asked: IndexMap<Name, Sent, Seeded>,
    covered: IndexSet<Name, Seeded>,
    /// What it asked for last was lost, and a whole window might be lost again.
    is_narrowed: bool,
}

#[derive(Default)]
pub struct Pins {
    count: usize,
    by_shard: BTreeMap<ShardId, ShardPins>,
    /// The shards that may have pins waiting or asked for.
    busy: BTreeSet<ShardId>,
    /// A pin has begun to wait, or a place in a window has come free.
    may_ask: bool,
    /// The pins of owners that have stepped down.
    abandoned: Vec<Box<dyn Iterator<Item = Name>>>,
    next_silence_check: Micros,
}

impl ShardPins {
    fn remove(&mut self, id: &Name) {
        _ = self.covered.swap_remove(id) || self.asked.swap_remove(id).is_some() || self.waiting.swap_remove(id);
    }
}

impl Pins {
    pub fn len(&self) -> usize {
        self.count
    }

    fn of_shard(&mut self, shard: ShardId) -> &mut ShardPins {
        self.by_shard.entry(shard).or_default()
    }

    /// The same, for a caller that is about to make some of them wait.
    fn of_busy_shard(&mut self, shard: ShardId) -> &mut ShardPins {
        self.busy.insert(shard);
        self.may_ask = true;
        self.of_shard(shard)
    }

    /// The replica has had a first view from this shard. A pin that waits may want a faster pace, so it keeps its turn.
    pub fn note_covered(&mut self, id: &Name, pin: &mut Pin, shard: ShardId) {
        self.may_ask = true;
        let before = self.of_shard(pin.shard);
        before.is_narrowed = false;
        if before.asked.swap_remove(id).is_some() || before.covered.swap_remove(id) {
            self.cover(id.clone(), pin, shard);
        }
    }

    fn cover(&mut self, id: Name, pin: &mut Pin, shard: ShardId) {
        pin.shard = shard;
        self.of_shard(shard).covered.insert(id);
        self.may_ask = true;
    }

    pub fn note_uncovered(&mut self, id: &Name, pin: Pin) {
        if self.of_shard(pin.shard).covered.swap_remove(id) {
            self.of_busy_shard(pin.shard).waiting.insert(id.clone());
        }
    }

    fn note_voided(&mut self, shard: ShardId) {
        let ShardPins { waiting, covered, .. } = self.of_busy_shard(shard);
        if covered.len() > waiting.len() {
            std::mem::swap(waiting, covered);
        }
        waiting.extend(covered.drain(..));
    }

    pub fn deadline(&self) -> Micros {
        if self.may_ask || !self.abandoned.is_empty() { 0 } else { self.next_silence_check }
    }
}

impl Replicas {
    /// No pin may wait with nothing to end its wait. Returns how many it has looked at.
    pub fn check_pins(&self, findings: &mut Findings) -> usize {
        let mut count = 0;
        for (shard, ShardPins { waiting, asked, covered, .. }) in &self.pins.by_shard {
            let is_tended = (waiting.is_empty() && asked.is_empty()) || self.pins.busy.contains(shard);
            invariant!(findings, "a pin that waits is asked for", is_tended, "shard {shard}");
            for id in covered {
                let is_fed = self.table.get(id).is_some_and(|it| it.source.is_some() && it.parts == Parts::Both);
                invariant!(findings, "a pin that asks no more has a whole replica and a stream", is_fed, "{id}");
            }
            count += waiting.len() + asked.len() + covered.len();
        }
        invariant!(findings, "each pin waits, asks or is covered", count == self.pins.count, "{count} pins");
        count
    }

    /// Keeps the object subscribed, and reports its changes, until `unpin`.
    pub fn pin(&mut self, id: &Name, pace: Pace, link: &Link) {
        let replica = self.table.get_or_insert_with(id, || Replica::new(link.now));
        let pin = replica.pin.get_or_insert_with(|| Pin { count: 0, pace, shard: link.routes.shard_of(id) });
        let (is_new, is_faster) = (pin.count == 0, pin.pace.with(pace) != pin.pace);
        pin.count += 1;
        pin.pace = pin.pace.with(pace);
        self.pins.count += usize::from(is_new);
        if is_faster {
            self.pins.of_shard(pin.shard).remove(id);
        }
        if is_new || is_faster {
            self.pins.of_busy_shard(pin.shard).waiting.insert(id.clone());
        }
    }

    /// The replica then lapses like one that was read just now, so a shard that soon comes back finds it subscribed.
    pub fn unpin(&mut self, id: &Name, now: Micros) {
        let replica = self.table.get_mut(id).expect("a pinned replica never lapses");
        let pin = replica.pin.as_mut().expect("every unpin follows a pin");
        pin.count -= 1;
        if let Some(pin) = replica.pin.take_if(|pin| pin.count == 0) {
            replica.last_read = now;
            self.pins.count -= 1;
            self.pins.of_busy_shard(pin.shard).remove(id);
        }
    }

    /// Unpins the replica, and drops it if no one else has it pinned.
    pub fn evict(&mut self, id: &Name) {
        self.unpin(id, 0);
        if self.table.get(id).is_some_and(|replica| replica.pin.is_none())
            && let Some(replica) = self.table.remove(id)
        {
            self.upstream.unsubscribe(id, replica.source);
            self.large_bytes -= replica.large_bytes();
        }
    }

    /// Unpins these over the next steps.
    pub fn abandon(&mut self, ids: impl Iterator<Item = Name> + 'static) {
        self.pins.abandoned.push(Box::new(ids));
    }

    pub(super) fn release_abandoned(&mut self, now: Micros) {
        let Some(abandoned) = self.pins.abandoned.last_mut() else { return };
        let ids = Vec::from_iter(abandoned.take(PINS_PER_STEP));
        if ids.len() < PINS_PER_STEP {
            self.pins.abandoned.pop();
        }
        self.warm_rows(ids.iter());
        ids.iter().for_each(|id| self.unpin(id, now));
    }

    /// Subscribes to as many waiting pins as the windows have room for.
    pub(super) fn subscribe_pins(&mut self, link: &mut Link) {
        self.upstream.voided.drain(..).for_each(|shard| self.pins.note_voided(shard));
        if link.now >= self.pins.next_silence_check {
            self.pins.next_silence_check = (link.now + 1).next_multiple_of(SILENCE_CHECK_INTERVAL);
            self.test_silent_streams(link.now);
        }
        if !std::mem::take(&mut self.pins.may_ask) {
            return;
        }
        let Pins { busy, by_shard, .. } = &mut self.pins;
        busy.retain(|shard| !by_shard[shard].waiting.is_empty() || !by_shard[shard].asked.is_empty());
        let share_of = |total: usize| total.div_ceil(busy.len().max(1));
        let (window, step_share) = (share_of(link.capacities.due_per_step), share_of(PINS_PER_STEP));
        for shard in Vec::from_iter(busy.iter().copied()) {
            let ShardPins { waiting, asked, is_narrowed, .. } = self.pins.of_shard(shard);
            let window = if *is_narrowed { 1 } else { window };
            let count = step_share.min(window.saturating_sub(asked.len()));
            let ids = Vec::from_iter(std::iter::from_fn(|| waiting.pop()).take(count));
            self.pins.may_ask |= !ids.is_empty();
            self.warm_rows(ids.iter());
            ids.into_iter().for_each(|id| self.subscribe_pin(id, link));
        }
    }

    /// For a pin that has been taken out of its set.
    fn subscribe_pin(&mut self, id: Name, link: &mut Link) {
        let replica = self.table.get_mut(&id).expect("a pinned replica never lapses");
        let (pin, to) = (replica.pin.as_mut().expect("it is pinned"), link.routes.shard_of(&id));
        // A silent half of a split must not fill the other half's window.
        if std::mem::replace(&mut pin.shard, to) != to {
            self.pins.of_busy_shard(to).waiting.insert(id);
            return;
        }
        let pace = pin.pace;
        replica.subscribe(&id, pace, &mut self.upstream, link);
        let pin = replica.pin.as_mut().expect("it is pinned");
        if let Some(sent) = replica.asked {
            self.pins.of_shard(to).asked.insert(id, sent);
        } else {
            self.pins.cover(id, pin, replica.source.expect("a subscription that stands has a source").shard);
        }
    }

    /// A silent shard may have a successor whose news went astray. One pin's question finds that out for them all.
    fn test_silent_streams(&mut self, now: Micros) {
        for (shard, pins) in &mut self.pins.by_shard {
            if pins.asked.is_empty() && !pins.covered.is_empty() && self.upstream.is_silent(*shard, now) {
                pins.waiting.extend(pins.covered.pop());
                self.pins.busy.insert(*shard);
                self.pins.may_ask = true;
            }
        }
    }

    /// Has those subscriptions within the windows that were lost wait again.
    pub(super) fn resend_pins(&mut self, link: &mut Link) {
        for shard in &self.pins.busy {
            let pins = self.pins.by_shard.get_mut(shard).expect("a busy shard has had pins");
            let before = pins.waiting.len();
            pins.waiting.extend(pins.asked.extract_if(.., |_, sent| link.is_lost(*shard, *sent)).map(|(id, _)| id));
            if pins.waiting.len() > before {
                pins.is_narrowed = true;
                self.pins.may_ask = true;
            }
        }
    }
}
