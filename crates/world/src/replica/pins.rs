//! The replicas that watches and scripts keep subscribed, and the pace at which they subscribe.
//!
//! A start, a failover or a reset can leave all of a node's pins with no subscription at once. So each shard's pins wait in
//! a set, and only a window of them is asked for at a time. The shards share the node's window equally, so a silent one
//! holds up no other. A pin that has had its first view costs nothing until its shard's cover ends.

use super::{Replica, Replicas};
use crate::Pace;
use crate::context::Link;
use indexmap::IndexSet;
use lanternfall_model::{Map, Micros, Name, SECOND, Seeded, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// How often each shard's stream is checked for having fallen silent.
const SILENCE_CHECK_INTERVAL: Micros = SECOND;
/// A step subscribes to no more than this, so that the first views do not all come back in one step either. It also
/// releases no more abandoned pins.
const PINS_PER_STEP: usize = 1_000;

struct Pin {
    /// How many watches and scripts hold it.
    count: u32,
    pace: Pace,
    /// Whose `ShardPins` has it. After a split that may still be the parent.
    shard: ShardId,
}

/// Each pin is in one of these sets.
#[derive(Default)]
struct ShardPins {
    /// The newest goes first, so a new watch does not wait for the backlog of a failover.
    waiting: IndexSet<Name, Seeded>,
    asked: IndexSet<Name, Seeded>,
    covered: IndexSet<Name, Seeded>,
}

#[derive(Default)]
pub struct Pins {
    all: Map<Name, Pin>,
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
        _ = self.covered.swap_remove(id) || self.asked.swap_remove(id) || self.waiting.swap_remove(id);
    }
}

impl Pins {
    pub fn len(&self) -> usize {
        self.all.len()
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
    pub fn note_covered(&mut self, id: &Name, shard: ShardId) {
        let Some(pin) = self.all.get_mut(id) else { return };
        let before = self.by_shard.get_mut(&pin.shard).expect("a pin is in its shard's sets");
        if !before.waiting.contains(id) {
            before.remove(id);
            (pin.shard, self.may_ask) = (shard, true);
            self.of_shard(shard).covered.insert(id.clone());
        }
    }

    pub fn note_uncovered(&mut self, id: &Name) {
        let Some(shard) = self.all.get(id).map(|pin| pin.shard) else { return };
        if self.of_shard(shard).covered.swap_remove(id) {
            self.of_busy_shard(shard).waiting.insert(id.clone());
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
    /// Keeps the object subscribed, and reports its changes, until `unpin`.
    pub fn pin(&mut self, id: &Name, pace: Pace, link: &Link) {
        let new = || Pin { count: 0, pace, shard: link.routes.shard_of(id) };
        let pin = self.pins.all.entry(id.clone()).or_insert_with(new);
        let (must_ask, shard) = (pin.count == 0 || pin.pace.with(pace) != pin.pace, pin.shard);
        pin.count += 1;
        pin.pace = pin.pace.with(pace);
        if must_ask {
            let pins = self.pins.of_busy_shard(shard);
            pins.remove(id);
            pins.waiting.insert(id.clone());
        }
        self.table.get_or_insert_with(id, || Replica::new(link.now)).is_pinned = true;
    }

    pub fn unpin(&mut self, id: &Name) {
        let pin = self.pins.all.get_mut(id).expect("every unpin follows a pin");
        pin.count -= 1;
        if let Pin { count: 0, shard, .. } = *pin {
            self.pins.all.remove(id);
            self.pins.of_busy_shard(shard).remove(id);
            self.table.get_mut(id).expect("a pinned replica never lapses").is_pinned = false;
        }
    }

    /// The same, and drops the replica if no one else has it pinned.
    pub fn evict(&mut self, id: &Name) {
        self.unpin(id);
        if !self.pins.all.contains_key(id)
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

    pub(super) fn release_abandoned(&mut self) {
        let Some(mut ids) = self.pins.abandoned.pop() else { return };
        if ids.by_ref().take(PINS_PER_STEP).map(|id| self.unpin(&id)).count() == PINS_PER_STEP {
            self.pins.abandoned.push(ids);
        }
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
            for _ in 0..step_share {
                let pins = self.pins.of_shard(shard);
                let Some(id) = (pins.asked.len() < window).then(|| pins.waiting.pop()).flatten() else { break };
                self.subscribe_pin(id, shard, link);
                self.pins.may_ask = true;
            }
        }
    }

    fn subscribe_pin(&mut self, id: Name, shard: ShardId, link: &mut Link) {
        let replica = self.table.get_mut(&id).expect("a pinned replica never lapses");
        replica.subscribe(&id, self.pins.all[&id].pace, &mut self.upstream, link);
        match replica.source.filter(|_| replica.asked.is_none()) {
            Some(source) => self.pins.note_covered(&id, source.shard),
            None => _ = self.pins.of_shard(shard).asked.insert(id),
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

    /// Repeats those subscriptions within the windows that were lost.
    pub(super) fn resend_pins(&mut self, link: &mut Link) {
        for id in self.pins.busy.iter().flat_map(|shard| &self.pins.by_shard[shard].asked) {
            let replica = self.table.get_mut(id).expect("a pinned replica never lapses");
            replica.subscribe(id, self.pins.all[id].pace, &mut self.upstream, link);
        }
    }
}
