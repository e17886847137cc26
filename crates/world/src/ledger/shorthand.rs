//! The short forms of records, which leave out what an earlier record of the same entry has said.
//!
//! Outcomes come in runs, since a client sends its requests in batches. Purchases mostly have the same price and goods as the last,
//! and a stall's change of state follows its trade. journal/shorter-records.md has what this gains.

use super::{Delta, Effect, HeldLegs};
use lanternfall_model::protocol::{Outcome, Reply};
use lanternfall_model::{Items, Leg, Name, Packed, wire};
use std::mem::take;

/// What the entry that is being written or read has said so far.
#[derive(Default)]
pub struct Shorthand {
    /// The session and number of the last outcome.
    outcome: Option<(u64, u64)>,
    /// The subject of the last `Trade`.
    seller: Option<Name>,
    /// What the party paid and got in the last `Hold`, or in the last `Trade` of one leg.
    sides: Option<(Items, Items)>,
}

impl Shorthand {
    /// The effect as it is logged.
    #[inline]
    pub fn shorten_outcome(&mut self, session: u64, seq: u64, outcome: Outcome) -> Effect {
        match self.outcome.replace((session, seq)) {
            Some((last_session, last_seq)) if session == last_session && seq > last_seq => {
                Effect::NextOutcome { ahead: seq - last_seq, outcome }
            }
            _ => Effect::Outcome { session, seq, outcome },
        }
    }

    /// Logs any other effect, which will have this `revision`. The effect is left as it was.
    #[inline]
    pub fn put(&mut self, entry: &mut Vec<u8>, effect: &mut Effect, revision: u64) {
        match effect {
            Effect::Hold { id, trade, coordinator, debit, credit } => {
                let is_like_last = self.repeats_sides(debit, credit);
                if is_like_last {
                    let (id, coordinator) = (id.clone(), coordinator.clone());
                    return wire::put(entry, &Effect::LikeHold { id, trade: *trade, coordinator });
                }
            }
            Effect::Trade { id, legs } => {
                self.seller = Some(id.clone());
                if let [(Leg { with, give, take }, hold)] = &legs[..]
                    && self.repeats_sides(take, give)
                {
                    return wire::put(entry, &Effect::LikeTrade { id: id.clone(), with: with.clone(), hold: *hold });
                }
            }
            Effect::Release { hold, committed: true, .. } => {
                return wire::put(entry, &Effect::CommitHold { back: revision - *hold });
            }
            Effect::State { id, change } if self.seller.as_ref() == Some(id) => {
                let mut short = Effect::SellersState(Delta::Whole(Packed::NIL));
                lend(change, &mut short);
                wire::put(entry, &short);
                return lend(change, &mut short);
            }
            _ => {}
        }
        wire::put(entry, effect);
    }

    /// Says whether these were the last sides, which they are from now on.
    #[inline]
    fn repeats_sides(&mut self, paid: &Items, got: &Items) -> bool {
        let is_same = self.sides.as_ref().is_some_and(|last| last.0 == *paid && last.1 == *got);
        if !is_same {
            self.sides = Some((paid.clone(), got.clone()));
        }
        is_same
    }

    /// Gives a logged effect its long form, unless it lacks what that needs. Each of a saved entry's effects passes here, in order.
    #[inline]
    pub fn expand(&mut self, effect: &mut Effect) {
        match effect {
            Effect::Outcome { session, seq, .. } => self.outcome = Some((*session, *seq)),
            Effect::NextOutcome { ahead, outcome } if let Some((session, seq)) = &mut self.outcome => {
                *seq = seq.wrapping_add(*ahead);
                let outcome = std::mem::replace(outcome, Ok(Reply::Version(0)));
                *effect = Effect::Outcome { session: *session, seq: *seq, outcome };
            }
            Effect::Hold { debit, credit, .. } => _ = self.repeats_sides(debit, credit),
            Effect::LikeHold { id, trade, coordinator } if let Some((debit, credit)) = self.sides.clone() => {
                *effect = Effect::Hold { id: take(id), trade: *trade, coordinator: take(coordinator), debit, credit };
            }
            Effect::Trade { id, legs } => {
                self.seller = Some(id.clone());
                if let [(leg, _)] = &legs[..] {
                    self.repeats_sides(&leg.take, &leg.give);
                }
            }
            Effect::LikeTrade { id, with, hold } if let Some((paid, got)) = self.sides.clone() => {
                self.seller = Some(id.clone());
                let legs = HeldLegs::from_buf([(Leg { with: take(with), give: got, take: paid }, *hold)]);
                *effect = Effect::Trade { id: take(id), legs };
            }
            Effect::SellersState(change) if let Some(id) = self.seller.clone() => {
                *effect = Effect::State { id, change: std::mem::replace(change, Delta::Whole(Packed::NIL)) };
            }
            _ => {}
        }
    }
}

/// A change may be large, so it is swapped into its short form and out again.
#[inline]
fn lend(change: &mut Delta, short: &mut Effect) {
    if let Effect::SellersState(lent) = short {
        std::mem::swap(change, lent);
    }
}
