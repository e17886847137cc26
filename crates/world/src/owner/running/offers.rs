//! Which trades a turn's offers allow, and what the turn does to the standing ones.
//!
//! An event's offer with `lasts_ms` is the first action of the handler's first turn. So it stands exactly once, with the
//! event's other effects, and an error or a second run undoes it. Using one up is an action too.

use crate::context::Context;
use crate::ledger::Awaited;
use crate::owner::Owner;
use crate::owner::running::turn::{Actions, TurnHost};
use crate::owner::trading::offers::{End, Standing};
use crate::tickets::NO_TICKET;
use lanternfall_model::presence::Warrant;
use lanternfall_model::stores::OFFERS;
use lanternfall_model::{Code, Error, Leg, Legs, Name, Offer, Packed, limits};
use lanternfall_script::{Call, Ticket};
use std::sync::Arc;

/// A full object frees so many ended offers at once, so that not every new one pays for the search.
const FREED_AT_ONCE: usize = 32;
/// Of looking at one row, in the engine's units.
const ROW_COST: u64 = 50;

fn removal(avatar: Name) -> (Ticket, Call) {
    (NO_TICKET, Call::Set { store: OFFERS, key: avatar, value: Packed::NIL })
}

impl TurnHost<'_> {
    pub fn check_trade(&mut self, legs: &Legs, may_have_drawn: bool) -> Result<(), Error> {
        legs.iter().try_for_each(|leg| self.check_leg(leg, may_have_drawn))?;
        legs.check_uniques()
    }

    fn check_leg(&mut self, leg @ Leg { with, take, .. }: &Leg, may_have_drawn: bool) -> Result<(), Error> {
        let denied = |problem: String| Err(Code::Denied.because(problem));
        if *with == self.start.event.object {
            return Err(Code::Invalid.because("an object cannot trade with itself"));
        }
        if take.is_empty() {
            return Ok(());
        }
        match self.start.own_offer(with) {
            Some(_) if self.has_used_offer() => denied("the offer covers only one trade".into()),
            Some(offer) => offer.check_covers(leg),
            None => match self.standing_offer(with).map(|standing| standing.offer) {
                None => denied(format!("taking items needs an offer from {with} on this event, or one that stands")),
                // It would let the winning rolls through and stop the others, which would then be free.
                Some(offer) if may_have_drawn && !offer.want.is_empty() => {
                    denied(format!("after math.random, the offer from {with} covers no trade, since it has `want`"))
                }
                Some(offer) => offer.check_covers(leg),
            },
        }
    }

    /// Whether an earlier trade has used the event's offer, or may yet.
    fn has_used_offer(&self) -> bool {
        // One that lacked the object's own items may be made again until its branch has heard of that.
        let mut open = self.progress.waits.iter().map(|wait| wait.lacking.as_deref().unwrap_or(&wait.on));
        let mut asked = self.actions.calls.iter().map(|(_, call)| call);
        self.progress.offer_used
            || open.any(|on| matches!(on, Awaited::Trade { legs, .. } if self.start.uses_offer(legs)))
            || asked.any(|call| matches!(call, Call::Trade { legs, .. } if self.start.uses_offer(legs)))
    }

    /// Offers end with time, so a look at one is also a look at the clock.
    pub fn standing_offer(&mut self, avatar: &Name) -> Option<Standing> {
        (self.actions.has_read_offers, self.actions.has_looked) = (true, true);
        self.actions.cost += ROW_COST * (10 + self.actions.calls.len() as u64 / 8);
        // A preempted turn's object may have been replaced, by another creator's too.
        let (books, id) = (&self.owner.books, &self.start.event.object);
        let object = books.objects.get(id).filter(|object| object.life == self.start.life)?;
        *self.needs = object.revision.max(*self.needs);
        books.standing_offer((id, avatar), &self.actions.calls, self.cx)
    }

    /// Opens the first turn of an event whose offer is to stand.
    #[cold]
    pub fn place_offer(&mut self, lasts_ms: u32) -> Result<(), Error> {
        let (books, event, most) = (&self.owner.books, &self.start.event, limits::OFFERS_PER_OBJECT);
        let (Some(avatar), Some(offer)) = (event.avatar.clone(), event.offer.clone()) else {
            return Err(Code::Invalid.because("only an avatar's offer can stand"));
        };
        let mut ended = Vec::new();
        if let Some(offers) = books.store_of(&event.object, &OFFERS)
            && offers.len() >= most
            && offers.get(&avatar).is_nil()
        {
            self.owner.schedule.queues.charge(ROW_COST as usize * offers.len());
            ended = books.ended_offers(offers, FREED_AT_ONCE, self.cx);
            if ended.is_empty() {
                return Err(Code::Limit.because(format!("{most} offers may stand at {}", event.object)));
            }
        }
        let end = End { clock_ms: books.due_in(lasts_ms.into()), unix_ms: self.cx.link.unix_ms + u64::from(lasts_ms) };
        let end = **self.recall.offer_end.get_or_insert_with(|| Box::new(end));
        self.act(NO_TICKET, Call::Set { store: OFFERS, key: avatar, value: Standing { end, offer }.to_row() })?;
        self.actions.calls.extend(ended.into_iter().map(removal));
        Ok(())
    }
}

impl Owner {
    /// A callee may use a call's offer long after its caller has gone. It takes from no object that is made after now.
    pub(super) fn bound_to_caller(&self, offer: Offer) -> Offer {
        let warrant = Some(Arc::new(Warrant::of_making(self.books.revision)));
        Offer { warrant, ..offer }
    }

    /// The turn has been told of a trade that will commit with it.
    #[inline]
    pub(super) fn use_up_offers(&self, trade: u64, actions: &mut Actions) {
        actions.calls.extend(self.trades.standing_offers(trade).map(|(avatar, _)| removal(avatar.clone())));
    }

    /// Time has passed since a preempted turn was told of its trade.
    pub(super) fn check_offers_again(&mut self, trade: u64, actions: &Actions, cx: &Context) -> Result<(), Error> {
        let is_placing =
            |call: &Call| matches!(call, Call::Set { store, value, .. } if *store == OFFERS && !value.is_nil());
        let placings = actions.calls.iter().take_while(|(_, call)| is_placing(call)).count();
        self.check_standing_offers(trade, &actions.calls[..placings], cx)
    }
}
