//! Clients' requests to place and pack things. Each becomes a trade with the avatar (`trading::things`).

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::callers::stays::needs_stay;
use crate::owner::code::scripts::no_such_script;
use crate::owner::schedule::queue::Work;
use crate::request::Job;
use lanternfall_model::items::kind_of;
use lanternfall_model::protocol::Op;
use lanternfall_model::things::{SAVED, own_item, owner_of, successor, with_saved};
use lanternfall_model::{Code, Items, Leg, Legs, Name, Packed};

impl Owner {
    /// A request comes here twice. Its first trade only learns the item's properties, which name the script.
    pub(super) fn place_thing(&mut self, mut job: Job, cx: &mut Context) {
        let Op::PlaceThing(placement) = &job.op else { unreachable!("`perform` has matched it") };
        let (avatar, revision) = (Name::from(owner_of(&job.object).unwrap_or_default()), self.books.revision);
        let lacks_stay = job.claim().is_some_and(|(_, named)| named.is_none());
        let has_stay = if lacks_stay { Err(needs_stay(&avatar)) } else { Ok(()) };
        if let Err(error) = job.op.check_format(cx.link.format).and(has_stay) {
            return self.refuse(job, error, revision, cx);
        }
        let Some(properties) = &placement.properties else {
            let leg = Leg { with: avatar, give: Items::NONE, take: Items::of([(&*placement.item, 1)]) };
            return self.begin_things_trade(job, leg.into(), cx);
        };
        let leg = Leg { with: avatar, give: Items::NONE, take: Items::unique(&placement.item, properties.clone()) };
        let (maker, create) = match self.plan_thing(&job.object, placement) {
            Ok(plan) => plan,
            Err(error) => return self.refuse(job, error, revision, cx),
        };
        let script = self.kind_name(&maker, &create.script);
        let bound = self.bound_kind(&maker, &script, cx);
        match bound.filter(|kind| self.code.scripts.is_newer(*kind, job.waited_since)) {
            Some(kind) if self.code.scripts.is_deleted(kind) => {
                self.refuse(job, no_such_script(&create.script.unwrap_or_default()), revision, cx)
            }
            Some(_) => self.begin_things_trade(job, leg.into(), cx),
            None => {
                let id = job.object.clone();
                job.waited_since = job.waited_since.min(cx.link.now);
                self.wait_for_script(&id, &maker, &script.unwrap_or_default(), Work::Request(job), cx)
            }
        }
    }

    /// A packing has waited in vain for handlers that are half done. A maker could begin one after another, so they get a minute in all.
    pub(super) fn insist_on_packing(&mut self, mut job: Job, cx: &mut Context) {
        if self.trades.seals.spares_handlers(&job.object, self.books.now_ms) {
            return self.refuse_delete(job, cx);
        }
        if let Op::Pack(packing) = &mut job.op {
            packing.ends_handlers = true;
        }
        self.trades.seals.seal(&job.object, self.books.now_ms);
        self.perform_settled(job, cx.link.now, cx);
    }

    /// The request has no handler in its way.
    pub(super) fn pack_thing(&mut self, job: Job, cx: &mut Context) {
        let Some(job) = self.unless_sends_remain(job, cx) else { return };
        let (Op::Pack(packing), id) = (&job.op, &job.object) else { unreachable!("`perform` has matched it") };
        if packing.lost_races > 0 || packing.ends_handlers {
            self.trades.seals.seal(id, self.books.now_ms);
        }
        let object = self.books.objects.get(id).expect("the request found it");
        let (items, state) = (object.items.clone(), object.state.clone());
        let Some(old) = own_item(id, &items) else {
            let error = Code::Invalid.because(format!("{id} lacks its own item, so it cannot be packed"));
            return self.refuse(job, error, self.books.revision, cx);
        };
        let properties = Packed::from_bytes(items.properties_of(old.as_bytes()).unwrap_or_default());
        let with = packing.receiver(id).into();
        if properties.field(SAVED) == state.field(SAVED) {
            return self.begin_things_trade(job, Leg { with, give: items, take: Items::NONE }.into(), cx);
        }
        // An item's name settles its properties for ever, so another `saved` needs another name.
        let kind = String::from_utf8_lossy(kind_of(old.as_bytes()));
        let new = successor(old, &self.running.name_unique(&kind, &self.books, &mut cx.link));
        let minted = Items::unique(&new, with_saved(&properties, &state));
        let give = items.minus(&Items::of([(old, 1)])).plus(&minted);
        let mut legs = Legs::from(Leg { with, give, take: Items::NONE });
        legs.minted = Some(minted.into());
        self.begin_things_trade(job, legs, cx);
    }
}
