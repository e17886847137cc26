//! Offers that stand at an object, for one trade by any of its handlers.
//!
//! They are the rows of a store that no script can name, so they are logged, charged, split and deleted with their object.
//! An offer reserves nothing. A trade notes the offers that it began under, and commits only if the same ones still stand,
//! in the entry that uses them up. A withdrawal is an entry of the same log, so exactly one of the two comes first.
//!
//! An offer may always end early, since that moves nothing. So it ends by whichever of two clocks says so first, and backups
//! leave it out: a restore must not bring back one that was withdrawn.

use crate::context::Context;
use crate::ledger::{Effect, Start};
use crate::owner::Owner;
use crate::owner::books::Books;
use crate::table::PARTS;
use lanternfall_model::stores::{OFFERS, Store};
use lanternfall_model::{Code, Error, Leg, Legs, Name, Offer, Packed, Value, wire};
use lanternfall_script::{Call, Ticket};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The actions of a turn that has not ended. It sees the offers that it has placed or used up.
pub type Unsaved<'a> = &'a [(Ticket, Call)];

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct End {
    /// On the shard's clock, which no one can set back.
    pub clock_ms: u64,
    /// This one also counts a stop of the cluster.
    pub unix_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Standing {
    pub end: End,
    pub offer: Offer,
}

/// What allows one leg of a trade.
pub enum Consent {
    /// The leg is a gift or a transfer, or its handler's event has made an offer for itself alone.
    Given,
    /// The same, but it is not known yet which avatar made that offer. It has been here since this time on the shard's clock.
    Unbound(u64),
    Standing(Box<Offer>),
    /// The offer has gone since the handler asked for the trade.
    Gone,
}

impl Standing {
    pub fn to_row(&self) -> Packed {
        Packed::build(|writer| writer.text(&wire::encode(self)))
    }
}

/// Reads a `Standing`, or only the `End` that it begins with.
fn read_row<T: DeserializeOwned>(row: &Packed) -> Option<T> {
    let Value::Text(mut bytes) = row.value() else { return None };
    wire::take(&mut bytes).ok()
}

/// A gift uses an offer only if it is what the offer asks for.
fn is_used_by(offer: &Offer, leg: &Leg) -> bool {
    offer.check_covers(leg).is_ok() && !(leg.take.is_empty() && offer.want.is_empty())
}

pub fn offer_has_gone(avatar: &Name) -> Error {
    Code::Denied
        .because(format!("the offer from {avatar} was withdrawn, replaced or used, or has ended; nothing moved"))
}

impl Books {
    fn has_come(&self, end: &End, cx: &Context) -> bool {
        self.now_ms >= end.clock_ms || cx.link.unix_ms >= end.unix_ms
    }

    pub(in crate::owner) fn standing_offer(
        &self,
        (id, avatar): (&Name, &Name),
        unsaved: Unsaved,
        cx: &Context,
    ) -> Option<Standing> {
        let changed = unsaved.iter().rev().find_map(|(_, call)| match call {
            Call::Set { store, key, value } if *store == OFFERS && key == avatar => Some(value.clone()),
            _ => None,
        });
        let row = changed.or_else(|| Some(self.store_of(id, &OFFERS)?.get(avatar)))?;
        read_row::<Standing>(&row).filter(|standing| !self.has_come(&standing.end, cx))
    }

    /// For a leg of this object's that no event's own offer covers.
    pub(super) fn consent_to(&self, id: &Name, leg: &Leg, unsaved: Unsaved, cx: &Context) -> Consent {
        match self.standing_offer((id, &leg.with), unsaved, cx) {
            Some(standing) if is_used_by(&standing.offer, leg) => Consent::Standing(Box::new(standing.offer)),
            _ if leg.take.is_empty() => Consent::Given,
            _ => Consent::Gone,
        }
    }

    /// The avatars whose rows among these are only left over, up to `most`.
    pub(in crate::owner) fn ended_offers(&self, offers: &Store, most: usize, cx: &Context) -> Vec<Name> {
        let has_ended = |row: &Packed| read_row(row).is_none_or(|end| self.has_come(&end, cx));
        let first = Name::default();
        offers.entries_after(&first).filter(|(_, row)| has_ended(row)).map(|(avatar, _)| avatar).take(most).collect()
    }
}

impl Start {
    /// Whose items the event's offer is of.
    pub fn offerer(&self) -> Option<&Name> {
        self.event.offer.as_ref()?;
        self.event.from.as_ref().map(|from| &from.0).or(self.event.avatar.as_ref())
    }

    /// The offer that this party has made to this handler alone. If there is one, no standing offer counts.
    #[inline]
    pub fn own_offer(&self, party: &Name) -> Option<&Offer> {
        self.event.offer.as_ref().filter(|offer| offer.lasts_ms.is_none() && self.offerer() == Some(party))
    }

    /// Whether a trade uses up the event's offer, by a payment or a delivery.
    #[inline]
    pub fn uses_offer(&self, legs: &Legs) -> bool {
        let is_delivery = |leg: &Leg| self.own_offer(&leg.with).is_some_and(|offer| offer.is_delivered_by(leg));
        self.offerer().is_some_and(|offerer| legs.takes_from(offerer) || legs.iter().any(is_delivery))
    }
}

impl Owner {
    /// Says whether an offer stood.
    pub(in crate::owner) fn withdraw_offer(&mut self, id: &Name, avatar: &Name, cx: &Context) -> bool {
        let has_stood = self.books.standing_offer((id, avatar), &[], cx).is_some();
        self.remove_offer(id, avatar, cx);
        has_stood
    }

    pub(super) fn remove_offer(&mut self, id: &Name, avatar: &Name, cx: &Context) {
        if self.books.store_of(id, &OFFERS).is_some_and(|offers| !offers.get(avatar).is_nil()) {
            self.record(Effect::Stored { id: id.clone(), store: OFFERS, key: avatar.clone(), value: Packed::NIL }, cx);
        }
    }

    /// Frees the rows of ended offers, in another part of the shard each time.
    pub(in crate::owner) fn sweep_offers(&mut self, cx: &Context) {
        self.trades.swept_part = (self.trades.swept_part + 1) % PARTS;
        let (books, mut rows_left, mut ended) = (&self.books, self.books.capacities.due_per_step, Vec::new());
        for (id, stores) in books.stores.iter_part(self.trades.swept_part) {
            let Some(offers) = stores.get(&OFFERS).filter(|_| rows_left > 0) else { continue };
            ended.extend(books.ended_offers(offers, rows_left, cx).into_iter().map(|avatar| (id.clone(), avatar)));
            rows_left = rows_left.saturating_sub(offers.len());
        }
        for (id, avatar) in ended {
            self.remove_offer(&id, &avatar, cx);
        }
    }
}
