//! Clients' requests to place and pack things. Each becomes a trade with the avatar (`trading::things`).

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::callers::stays::needs_stay;
use crate::owner::code::scripts::no_such_script;
use crate::owner::schedule::queue::Work;
use crate::request::Job;
use lanternfall_model::items::kind_of;
use lanternfall_model::protocol::Op;
use lanternfall_model::things::{own_item, owner_of, successor};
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

    /// Asks the receiver to take the thing as it is now.
    pub(super) fn pack_thing(&mut self, job: Job, cx: &mut Context) {
        let (Op::Pack(packing), id) = (&job.op, &job.object) else { unreachable!("the caller has matched it") };
        if let Err(error) = self.check_open(id) {
            return self.fail_removal(job, error, cx);
        }
        let items = self.books.objects.get(id).expect("the request found it").items.clone();
        let Some(old) = own_item(id, &items) else {
            let error = Code::Invalid.because(format!("{id} lacks its own item, so it cannot be packed"));
            return self.fail_removal(job, error, cx);
        };
        let properties = Packed::from_bytes(items.properties_of(old.as_bytes()).unwrap_or_default());
        // An item's name settles its properties for ever, so another `saved` needs another name.
        let minted = self.properties_after_packing(id, &properties, cx).map(|properties| {
            let kind = String::from_utf8_lossy(kind_of(old.as_bytes()));
            Items::unique(&successor(old, &self.running.name_unique(&kind, &self.books, &mut cx.link)), properties)
        });
        let own = minted.clone().unwrap_or_else(|| Items::unique(old, properties));
        let give = items.minus(&Items::of([(old, 1)])).plus(&own);
        let mut legs = Legs::from(Leg { with: packing.receiver(id).into(), give, take: Items::NONE });
        legs.minted = minted.map(Into::into);
        self.begin_things_trade(job, legs, cx);
    }
}
