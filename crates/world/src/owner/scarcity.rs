//! Trades that must wait for an object. Each asks again after a pause, so by itself nothing orders them or bounds their number.

use super::Owner;
use lanternfall_model::{Code, Error, Items, MS, Map, Micros, Name};

/// A trade that has not asked again for this long has ended.
const SILENCE: Micros = 250 * MS;
/// Longer than a trade's longest pause and a round trip, so each that waits asks in every window.
const WINDOW: Micros = 250 * MS;
/// How long a shard asks nothing of an object that has refused a trade for want of room.
const RESPITE: Micros = 50 * MS;
/// However few holds an object may have, so many trades may ask for room in a window.
const ASKS_MIN: usize = 256;

/// The oldest trade that waits for an object's items.
struct Oldest {
    priority: u64,
    debit: Items,
    /// The shard's, when it began to wait.
    revision: u64,
    asked: Micros,
}

#[derive(Default)]
pub struct Scarcity {
    oldest: Map<Name, Oldest>,
    /// How often each object has had no room for a hold since `window`.
    asks: Map<Name, usize>,
    /// The same for the window before.
    earlier_asks: Map<Name, usize>,
    window: Micros,
    /// Other objects that have refused this shard's trades, and until when they are spared.
    flooded: Map<Name, Micros>,
}

fn too_many(id: &Name) -> Error {
    Code::Overloaded.because(format!("too many trades are waiting for {id}; nothing moved"))
}

impl Scarcity {
    fn forget_old(&mut self, now: Micros) {
        if now >= self.window + WINDOW {
            let asks = std::mem::take(&mut self.asks);
            self.earlier_asks = if now < self.window + 2 * WINDOW { asks } else { Map::default() };
            self.window = now;
            self.flooded.retain(|_, until| now < *until);
            self.oldest.retain(|_, oldest| now < oldest.asked + SILENCE);
        }
    }

    /// One of the object's own trades no longer waits for its items.
    pub fn give_up_place(&mut self, id: &Name, priority: u64) {
        if self.oldest.get(id).is_some_and(|oldest| oldest.priority == priority) {
            self.oldest.remove(id);
        }
    }

    pub fn note_flooded(&mut self, participant: &Name, now: Micros) {
        self.forget_old(now);
        if self.check_flood(participant, now).is_ok() {
            self.flooded.insert(participant.clone(), now + RESPITE);
        }
    }

    /// Nothing admits a `Prepare` to its node, so a flood of them would hold up all else there. It is refused at its source.
    #[inline]
    pub fn check_flood(&self, participant: &Name, now: Micros) -> Result<(), Error> {
        let is_flooded = !self.flooded.is_empty() && self.flooded.get(participant).is_some_and(|until| now < *until);
        if is_flooded { Err(too_many(participant)) } else { Ok(()) }
    }
}

impl Owner {
    /// The object has no room for a trade's hold. Those that wait have no order, so in a crowd some would never get in.
    /// Once there are more asks than holds, none may wait, until a whole window has had fewer.
    pub(super) fn wait_for_room(&mut self, id: &Name, now: Micros) -> Result<bool, Error> {
        let scarcity = &mut self.trades.scarcity;
        scarcity.forget_old(now);
        let asks = scarcity.asks.entry(id.clone()).or_default();
        *asks += 1;
        let most = scarcity.earlier_asks.get(id).map_or(*asks, |earlier| *earlier.max(asks));
        if most > self.capacities.holds_per_object.max(ASKS_MIN) { Err(too_many(id)) } else { Ok(false) }
    }

    /// Takes what `can_exchange` has said of a trade, and keeps it back if it would pass one that is being starved.
    #[inline]
    pub(super) fn in_turn(
        &mut self,
        (id, debit, priority): (&Name, &Items, u64),
        is_ready: Result<bool, Error>,
        now: Micros,
    ) -> Result<bool, Error> {
        if self.trades.scarcity.oldest.is_empty() && is_ready != Ok(false) {
            return is_ready;
        }
        self.trades.scarcity.forget_old(now);
        let all = &mut self.trades.scarcity.oldest;
        if all.get(id).is_some_and(|oldest| now >= oldest.asked + SILENCE) {
            all.remove(id);
        }
        match (all.get_mut(id), &is_ready) {
            (Some(oldest), Ok(false)) if oldest.priority == priority => oldest.asked = now,
            (Some(oldest), _) if oldest.priority == priority => _ = all.remove(id),
            (Some(oldest), Ok(true)) if oldest.priority < priority => return Ok(!self.would_starve(id, debit)),
            (oldest, Ok(false)) if oldest.as_ref().is_none_or(|oldest| priority < oldest.priority) => {
                let revision = self.store.revision;
                all.insert(id.clone(), Oldest { priority, debit: debit.clone(), revision, asked: now });
            }
            _ => {}
        }
        is_ready
    }

    /// Whether a newer trade would take what the oldest needs. While a trade from before that one is undecided, it may be
    /// waiting for a failed server, and so keeps no one back.
    fn would_starve(&self, id: &Name, debit: &Items) -> bool {
        let Oldest { priority, debit: needed, revision, .. } = &self.trades.scarcity.oldest[id];
        let has_older = self.store.holds_on(id).iter().any(|hold| hold.number <= *revision)
            || self.trades.reserved.get(id).is_some_and(|own| own.has_older_trade(*priority));
        let is_shared = debit.iter().any(|(item, _)| needed.count(item) > 0);
        !has_older && is_shared && self.can_exchange(id, &debit.plus(needed), &Items::NONE, true) != Ok(true)
    }
}
