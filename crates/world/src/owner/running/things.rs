//! The verdicts that place and pack things. Each is one log entry, with the trade, the creation or deletion, and the outcome.
//!
//! A thing goes on running while its owner's shard votes. If it has changed by then, it is sealed (`schedule::seals`), and its packing
//! starts again (`front::removals`).

use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::owner::Owner;
use crate::owner::objects::starts::BEFORE;
use crate::previous;
use crate::request::Job;
use crate::versions::UPGRADE;
use lanternfall_model::items::creator_of;
use lanternfall_model::limits::WORN_THINGS;
use lanternfall_model::mending::{CLOSED_FOR_MENDING, being_reverted};
use lanternfall_model::protocol::{Create, Op, Reply};
use lanternfall_model::things::{
    Placement, changed_properties, check_saved, own_item, saved_version, script_of, with_saved,
};
use lanternfall_model::{Code, Error, Items, Legs, Name, Packed, is_of_avatar, region_of};

/// What a packing's verdict records beside its trade.
struct Renaming {
    /// The name that the receiver gets.
    item: Packed,
    minted: Items,
    burned: Items,
}

impl Owner {
    /// The object that a placing would make now, and its creator.
    pub(in crate::owner) fn plan_thing(&self, id: &Name, placement: &Placement) -> Result<(Name, Create), Error> {
        let properties = placement.properties.as_ref().expect("no item is held before it is described");
        let script = Some(script_of(&placement.item, properties)?);
        check_saved(properties)?;
        self.check_free(id)?;
        if is_of_avatar(id) && self.books.attachments.count_things(&region_of(id).into()) >= WORN_THINGS {
            return Err(Code::Limit.because(format!("an avatar may wear {WORN_THINGS} things")));
        }
        let (maker, state) = (Name::from(creator_of(&placement.item)), with_saved(&placement.state, properties));
        state.check_map("state")?;
        self.check_creation(&maker, &self.kind_name(&maker, &script), &state, (0, 0))?;
        Ok((maker, Create { script, state, ..Create::default() }))
    }

    /// The trade has its vote.
    pub(in crate::owner) fn conclude_thing(&mut self, number: u64, cx: &mut Context) {
        let (job, _) = self.things_trade(number);
        if job.op.is_removal() && self.is_mid_turn(&job.object) {
            return self.put_off_packing(number, cx);
        }
        let (id, origin) = (job.object.clone(), job.origin.clone());
        let outcome = match &job.op {
            _ if let Err(error) = self.check_deadline(number, cx.link.now) => Err(error),
            Op::PlaceThing(placement) => {
                let version = placement.properties.as_ref().and_then(saved_version);
                self.plan_thing(&id, placement).and_then(|plan| self.commit_placing(number, &id, plan, version, cx))
            }
            _ => self.check_packing(number, cx).map(|renaming| self.commit_packing(number, &id, renaming, cx)),
        };
        match outcome {
            Ok(reply) => self.answer_logged(origin, Ok(reply), cx),
            Err(error) => {
                let job = self.abort_things_trade(number, cx);
                self.fail_thing(job, error, cx);
            }
        }
    }

    fn commit_placing(
        &mut self,
        number: u64,
        id: &Name,
        (maker, create): (Name, Create),
        version: Option<u32>,
        cx: &mut Context,
    ) -> Result<Reply, Error> {
        let kind = self.bound_kind(&maker, &self.kind_name(&maker, &create.script), cx);
        let kind = kind.filter(|kind| !self.code.scripts.is_deleted(*kind));
        let kind = kind.ok_or_else(|| Error::conflict_at(id, "has just lost its script, and was not placed"))?;
        cx.link.witness.note_path(FastPath::PlacedThing);
        self.create(id, kind, &create, None, cx);
        if let Some(version) = version.filter(|_| previous::items_keep_versions(cx.link.format)) {
            self.place_at_version(id, version, cx);
        }
        self.commit_trade(number, cx);
        Ok(Reply::Version(self.books.objects.get(id).expect("it has just been made").version))
    }

    /// The thing has just been made from an item whose `saved` has this version.
    fn place_at_version(&mut self, id: &Name, version: u32, cx: &Context) {
        let is_other = self.books.state_version_of(id) != version;
        self.set_state_version(id, version, cx);
        if is_other && self.books.start_timer(id).is_none() {
            self.plan_init(id, cx);
        }
    }

    /// The properties that the thing's item would have if it were packed now, unless those are the same.
    pub(in crate::owner) fn properties_after_packing(
        &self,
        id: &Name,
        properties: &Packed,
        cx: &Context,
    ) -> Option<Packed> {
        let (state, version) = (&self.books.objects.get(id)?.state, self.books.state_version_of(id));
        if !previous::items_keep_versions(cx.link.format) {
            return changed_properties(properties, state, None);
        }
        let start = self.unfinished_start(id).map(|handler| &self.running.handlers.by_id[&handler]);
        let Some(upgrade) = start.filter(|handler| handler.start.event.name == UPGRADE) else {
            return changed_properties(properties, state, Some(version));
        };
        let (before, earlier) = match upgrade.start.event.args.field(BEFORE.as_bytes()) {
            [] => (with_saved(&Packed::EMPTY_MAP, properties), saved_version(properties).unwrap_or(version)),
            before => (Packed::from_bytes(before), version),
        };
        // Its saved turns stand, since it may have paid out of `saved`. So once it has changed that, it must not run again.
        let is_converted = with_saved(&Packed::EMPTY_MAP, state) != before;
        changed_properties(properties, state, Some(if is_converted { upgrade.script.state_version() } else { earlier }))
    }

    /// A revert has put a mark in place of the version of `saved`, so no item could keep that.
    pub(in crate::owner) fn check_open(&self, id: &Name) -> Result<(), Error> {
        let is_marked = CLOSED_FOR_MENDING.contains(&self.books.state_version_of(id));
        let is_closed = is_marked && self.books.objects.get(id).is_some_and(|it| self.has_other_version(id, it.kind));
        if is_closed { Err(being_reverted(id)) } else { Ok(()) }
    }

    /// Whether the receiver has been promised all that the thing is now, and no handler is in the way.
    fn check_packing(&self, number: u64, cx: &Context) -> Result<Renaming, Error> {
        let (job, legs): (&Job, &Legs) = self.things_trade(number);
        let (id, given) = (&job.object, &legs[0].give);
        let has_changed = || Error::conflict_at(id, "has changed");
        let object = self.books.objects.get(id).ok_or_else(|| crate::request::no_such_object(id))?;
        self.check_open(id)?;
        let (old, new) = own_item(id, &object.items).zip(own_item(id, given)).ok_or_else(has_changed)?;
        let properties = Packed::from_bytes(given.properties_of(new.as_bytes()).unwrap_or_default());
        let is_as_promised = self.properties_after_packing(id, &properties, cx).is_none()
            && object.items.minus(&Items::of([(old, 1)])) == given.minus(&Items::of([(new, 1)]));
        let has_sends_left = self.has_too_many_sends(id) || self.has_too_many_failed_sends(id);
        if !is_as_promised || self.has_handler_in_its_way(job) || has_sends_left {
            return Err(has_changed());
        }
        let minted = if old == new { Items::NONE } else { Items::unique(new, properties) };
        let burned = object.items.minus(given);
        self.check_removable(id, Some(number), Some((&minted, &burned)))?;
        Ok(Renaming { item: Packed::text(new), minted, burned })
    }

    fn commit_packing(&mut self, number: u64, id: &Name, renaming: Renaming, cx: &mut Context) -> Reply {
        self.commit_supply(id, (&renaming.minted, &renaming.burned), Some(number), cx);
        self.trades.packings.forget(id);
        self.lift_seal(id, cx.link.now);
        self.delete(id, cx);
        cx.link.witness.note_path(FastPath::PackedThing);
        Reply::Result { result: renaming.item, version: self.books.revision }
    }
}
