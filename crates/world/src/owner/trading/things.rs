//! The trades that place and pack things. The thing's shard coordinates each, with the avatar as its one party.
//!
//! The entry with the verdict also makes or deletes the object (`running::things`), so exactly one of the two holds the item.
//! Nothing is logged here before that entry. The verdict is kept and sent as a handler's is.

use crate::Backing;
use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::owner::Owner;
use crate::owner::trading::live::{Asker, Trade};
use crate::request::{Caller, Job};
use lanternfall_model::items::creator_of;
use lanternfall_model::presence::Warrant;
use lanternfall_model::protocol::Op;
use lanternfall_model::things::own_item;
use lanternfall_model::{Code, Error, Items, Legs, Name, Packed, Role};
use std::sync::Arc;

/// A sealed thing still changes while its earlier trades end. A packing starts again so often for those.
const LOST_RACES_MAX: u8 = 64;

impl Owner {
    pub(in crate::owner) fn begin_things_trade(&mut self, job: Job, legs: Legs, cx: &mut Context) {
        let Caller::Client(holder, terms) = &job.caller else { unreachable!("scripts neither place nor pack") };
        let is_placing = !job.op.is_removal();
        let stay = terms.as_ref().and_then(|terms| terms.stay).filter(|_| is_placing);
        let warrant = stay.map(|stay| Arc::new(Warrant { stay, regions: holder.regions.clone() }));
        let backing = match holder.role {
            Role::Game if is_placing => Backing::of_party(&legs[0].with),
            _ => Backing::Transfer(holder.name.clone()),
        };
        // The request may have waited, and its trade must end early enough for a refusal to be heard.
        let (id, deadline) = (job.object.clone(), self.books.time_of(job.extends_to_ms(self.books.now_ms)));
        let life = self.books.life_of(&id).unwrap_or_default();
        let mut trade = self.new_trade((id, life), legs, Asker::Thing { job, deadline }, cx);
        let prepare = &mut trade.parties.0[0].prepare;
        prepare.wanted = true;
        prepare.warrant = warrant;
        prepare.backing = backing;
        // No other trade can take a thing's own item, so that needs no reservation.
        let own = Items::of(own_item(&trade.own.id, &trade.own.debit).map(|item| (item, 1)));
        trade.own.debit = trade.own.debit.minus(&own).counts();
        self.open_trade(trade, cx);
    }

    /// The request of a live trade, and its legs.
    pub(in crate::owner) fn things_trade(&self, number: u64) -> (&Job, &Legs) {
        let trade = &self.trades.live[&number];
        let Asker::Thing { job, .. } = &trade.asker else { unreachable!("it is a thing's trade") };
        (job, &trade.legs)
    }

    /// The packing's verdict must wait until its thing's preempted turn has ended.
    pub(in crate::owner) fn put_off_packing(&mut self, number: u64, cx: &Context) {
        let Trade { own, review_at, .. } = &*self.trades.live[&number];
        let (id, is_reviewed) = (own.id.clone(), review_at.is_some());
        self.trades.packings.put_off_verdict(&id, number);
        if !is_reviewed {
            self.trades.review_later(number, cx.link.now);
        }
    }

    /// The trade of the packing that has waited for that.
    #[inline]
    pub(in crate::owner) fn take_agreed_packing(&mut self, id: &Name) -> Option<u64> {
        self.trades.packings.take_agreed(id).filter(|number| self.trades.live.get(number).is_some())
    }

    /// Gives back the trade's request.
    pub(in crate::owner) fn abort_things_trade(&mut self, number: u64, cx: &mut Context) -> Job {
        let trade = self.trades.abort(number, &mut cx.link).expect("the trade is live");
        let Asker::Thing { job, .. } = trade.asker else { unreachable!("it is a thing's trade") };
        job
    }

    /// The avatar's shard has described the item, and holds nothing yet. The request starts again, and can now find its script.
    pub(super) fn place_with_properties(&mut self, number: u64, described: &Items, cx: &mut Context) {
        let mut job = self.abort_things_trade(number, cx);
        let Op::PlaceThing(placement) = &mut job.op else { unreachable!("the trade is a placing") };
        let properties = described.properties_of(placement.item.as_bytes());
        placement.properties = Some(properties.map_or(Packed::EMPTY_MAP, Packed::from_bytes));
        let queue = self.schedule.queues.of_creator(&creator_of(&placement.item).into());
        self.schedule.queues.push_request(queue, job, cx.link.now);
    }

    /// The request's trade has been aborted. A packing starts again if only its thing's changes were in the way.
    pub(in crate::owner) fn fail_thing(&mut self, job: Job, error: Error, cx: &mut Context) {
        if !matches!(job.op, Op::Pack(_)) {
            return self.answer(job.origin, Err(error), Some(self.books.revision), cx);
        }
        if !matches!(error.code, Code::Conflict | Code::Insufficient) || self.books.objects.get(&job.object).is_none() {
            return self.fail_removal(job, error, cx);
        }
        self.pack_again(job, cx);
    }

    /// A removal's next step comes at the head of its queue. A packing's thing is sealed until then.
    pub(in crate::owner) fn take_further_step(&mut self, mut job: Job, cx: &mut Context) {
        if let Op::Pack(packing) = &mut job.op {
            packing.lost_races = packing.lost_races.max(1);
            self.seal(&job.object, cx.link.now);
        }
        let queue = self.queue_of(&job.object).expect("the caller found it");
        self.schedule.queues.push_cure(queue, job);
    }

    /// The packing's trade has been aborted, since its thing is not as promised.
    fn pack_again(&mut self, mut job: Job, cx: &mut Context) {
        let Op::Pack(packing) = &mut job.op else { unreachable!("only a packing starts again") };
        packing.lost_races += 1;
        if packing.lost_races > LOST_RACES_MAX {
            let error = Error::conflict_at(&job.object, "is part of trades that have not ended; try again");
            return self.fail_removal(job, error, cx);
        }
        cx.link.witness.note_path(FastPath::PackingAgain);
        self.take_further_step(job, cx);
    }

    pub(in crate::owner) fn fail_removal(&mut self, job: Job, error: Error, cx: &mut Context) {
        self.lift_seal(&job.object, cx.link.now);
        self.answer(job.origin, Err(error), Some(self.books.revision), cx);
    }
}
