//! Lets a client send an offer to its avatar's owner beside the event, so that the hold is made a leg sooner.
//!
//! Such an offer is only an early copy of the `Prepare` that the stall's owner still sends. Both name the same trade, so
//! whichever comes first makes the hold, and only a logged verdict commits it. Two things keep that safe:
//!
//! - The stall's owner gives each session a range of trade numbers, and one is used only if it is above all that have been
//!   used or aborted there. So no vote is ever taken for a hold that has been told to go.
//! - The client chose the terms, so the vote repeats them, and counts only if they are the trade's.

use super::Owner;
use super::handlers::Handler;
use super::sessions::Address;
use crate::context::Context;
use crate::{ClientId, Prepare, TradeId};
use lanternfall_model::protocol::{OFFER_SEQ_BITS, SentOffer, ToClient};
use lanternfall_model::{Items, Map, Micros, Name, SECOND};

/// Set in the number of a trade whose hold a client may have asked for.
const OFFERED: u64 = 1 << 63;
const RANGES: usize = 1 << (63 - OFFER_SEQ_BITS);
/// An invitation may be lost. And a client whose offers were held for nothing gets none for this long.
const INVITE_INTERVAL: Micros = 5 * SECOND;

#[derive(Default)]
pub struct Offers {
    ranges: Vec<Range>,
    by_session: Map<u64, usize>,
    is_closed: bool,
}

struct Range {
    /// No trade takes a number up to this.
    spent: u64,
    /// While it is invited.
    client: Option<ClientId>,
    next_invite: Micros,
}

impl TradeId {
    pub fn is_offered(&self) -> bool {
        self.number & OFFERED != 0
    }
}

impl Owner {
    /// The number under which a handler's client may have sent its offer, if the handler trades just that.
    #[inline]
    pub(super) fn number_of_offer(
        &mut self,
        handler: &Handler,
        (with, give, take): (&Name, &Items, &Items),
        cx: &mut Context,
    ) -> Option<u64> {
        let (event, session, origin) = (&handler.start.event, handler.session?, handler.start.origin.as_ref()?);
        let offer = event.offer.as_ref().filter(|_| origin.key.is_none() && origin.seq >> OFFER_SEQ_BITS == 0)?;
        let Offers { ranges, by_session, is_closed } = &mut self.offers;
        if (event.avatar.as_ref(), &offer.want, &offer.give) != (Some(with), give, take)
            || *is_closed
            || ranges.len() == RANGES
        {
            return None;
        }
        let at = *by_session.entry(session).or_insert_with(|| {
            ranges.push(Range { spent: 0, client: None, next_invite: 0 });
            ranges.len() - 1
        });
        let (range, first) = (&mut ranges[at], OFFERED | (at as u64) << OFFER_SEQ_BITS);
        if cx.link.now >= range.next_invite
            && let Some(Address::Client(client)) = self.sessions.by_id.get(&session).map(|it| it.address)
        {
            (range.client, range.next_invite) = (Some(client), cx.link.now + INVITE_INTERVAL);
            let wanted = Some((event.name.clone(), first));
            cx.link.send_to_client(client, &ToClient::WantOffers { shard: self.shard, reign: self.reign, wanted });
        }
        let number = first | origin.seq;
        (range.client.is_some() && number > range.spent).then(|| range.spent = number).map(|()| number)
    }

    /// A hold is about to be aborted, since no trade waits for it.
    pub(super) fn spurn(&mut self, trade: TradeId, cx: &mut Context) {
        let (shard, reign) = (self.shard, self.reign);
        let at = ((trade.number & !OFFERED) >> OFFER_SEQ_BITS) as usize;
        if !trade.is_offered() || (trade.shard, trade.reign) != (shard, reign) {
            return;
        }
        let Some(range) = self.offers.ranges.get_mut(at) else {
            // No client has been given this number, and now none may be.
            self.offers.is_closed = true;
            return;
        };
        (range.spent, range.next_invite) = (range.spent.max(trade.number), cx.link.now + INVITE_INTERVAL);
        if let Some(client) = range.client.take() {
            cx.link.send_to_client(client, &ToClient::WantOffers { shard, reign, wanted: None });
        }
    }

    pub(super) fn forget_old_ranges(&mut self) {
        self.offers.by_session.retain(|session, _| self.sessions.by_id.contains_key(session));
    }

    /// The caller has checked the offer, and that its client may speak for avatars.
    pub fn handle_offer(
        &mut self,
        SentOffer { shard, reign, number, object, avatar, offer }: SentOffer,
        cx: &mut Context,
    ) {
        let trade = TradeId { shard, reign, number: number | OFFERED };
        if self.store.holds_on(&avatar).iter().all(|hold| hold.trade != trade) {
            let to = cx.link.routes.route(cx.link.routes.shard_of(&object)).node;
            let (debit, credit) = (offer.give, offer.want);
            let prepare = Prepare {
                trade,
                coordinator: object,
                offered_by: super::access::creator_of_avatar(&avatar),
                participant: avatar,
                debit,
                credit,
                wanted: true,
                priority: u64::MAX,
            };
            // If it fails, the `Prepare` will hear why.
            cx.link.counters.offers_held += u64::from(self.try_hold(to, prepare, cx).is_ok());
        }
    }
}
