//! An object's creation, its changes of state and items, and its removal.

use crate::context::Context;
use crate::ledger::{ArchiveEffect, Effect, object_bytes};
use crate::owner::Owner;
use crate::request::no_such_object;
use crate::versions::is_deleted;
use lanternfall_model::protocol::Create;
use lanternfall_model::{ATTACHMENT_MARK, Code, Error, Items, Name, Packed, Set, limits, things};

/// Handling a value this small is part of any work's usual cost.
const SMALL_BYTES: usize = 256;

impl Owner {
    /// Returns the new object's version. `by` is the token's holder, if a client asks.
    pub(in crate::owner) fn create(
        &mut self,
        id: &Name,
        kind: u32,
        create: &Create,
        by: Option<&Name>,
        cx: &mut Context,
    ) -> u64 {
        let (state, items) = (Packed::EMPTY_MAP.patched(&create.state), Items::NONE.plus(&create.items));
        self.record(Effect::Create { id: id.clone(), kind, state, items: Items::NONE }, cx);
        let version = self.record_supply_for(by, id, (&items, &Items::NONE), cx);
        // A spawn has overtaken a client's creation, which waits for its script.
        if self.schedule.queues.is_parked(id) {
            self.unpark(id, &self.books.kinds[kind as usize].creator.clone(), cx.link.now);
        }
        if self.code.scripts.kinds[kind as usize].state_version > 1 {
            self.set_state_version(id, self.code.scripts.kinds[kind as usize].state_version, cx);
        }
        let script = &self.code.scripts.kinds[kind as usize].script;
        if create.script.is_some()
            && script.as_ref().is_none_or(|script| script.has_handler("_init") || is_deleted(script))
        {
            self.plan_init(id, cx);
        }
        version
    }

    /// `doomed` is as for `return_last_sends`.
    pub(in crate::owner) fn remove_object(&mut self, id: &Name, doomed: &Set<u64>, cx: &mut Context) {
        let creator = self.books.kind_of(self.books.objects.get(id).expect("the caller found it")).creator.clone();
        self.return_last_sends(id, doomed, cx);
        self.list_last_replies(id, doomed, cx);
        self.wake_scriptless(id, cx);
        self.objects.retries.forget(id);
        self.drop_timers(id);
        self.drop_watches(id, cx);
        self.tell_rosters(id, self.region_of_avatar(id), None, cx);
        self.end_sensors(id, |_| true, cx);
        cx.discarded.extend(self.books.share_large_stores(id));
        self.record(Effect::Delete { id: id.clone() }, cx);
        self.unpark(id, &creator, cx.link.now);
    }

    /// `trade` will commit with the removal, and so will the mints and burns of `supply`.
    pub(in crate::owner) fn check_removable(
        &self,
        id: &Name,
        trade: Option<u64>,
        supply: Option<(&Items, &Items)>,
    ) -> Result<(), Error> {
        let (minted, burned) = supply.unwrap_or((const { &Items::NONE }, const { &Items::NONE }));
        let items = self.books.objects.get(id).ok_or_else(|| no_such_object(id))?.items.plus(minted);
        let left = trade.map(|number| self.trades.leaves(number, &items)).unwrap_or(items);
        if !burned.covers(&left) {
            return Err(Error::conflict_at(id, "still holds items; transfer or burn them first"));
        }
        if self.books.attachments.count(id) > 0 {
            let problem =
                format!("still has attachments, whose ids begin with {id}{ATTACHMENT_MARK}; delete them first");
            return Err(Error::conflict_at(id, &problem));
        }
        if !self.books.holds_on(id).is_empty() || self.trades.count_on(id) > usize::from(trade.is_some()) {
            return Err(Error::conflict_at(id, "is part of a trade that is under way"));
        }
        Ok(())
    }

    /// Checks a new object, which comes after `earlier` others, and `growth` bytes, that are not yet recorded.
    pub(in crate::owner) fn check_creation(
        &self,
        creator: &Name,
        script: &Option<Name>,
        state: &Packed,
        (earlier, growth): (usize, usize),
    ) -> Result<(), Error> {
        self.check_script_name(creator, script, earlier)?;
        self.check_growth(creator, growth + object_bytes(state))
    }

    /// Checks an object's next state, and charges the work for copying it and sending it to followers.
    #[inline]
    pub(in crate::owner) fn check_state(
        &mut self,
        id: &Name,
        kind: u32,
        old: usize,
        state: &Packed,
    ) -> Result<(), Error> {
        if things::is_thing(id) {
            things::check_saved(state)?;
        }
        let new = state.bytes().len();
        if new > SMALL_BYTES {
            self.charge_for_sending(id, new);
            if new > limits::VALUE_BYTES {
                return Err(Code::Limit.because(format!("an object's state may have {} bytes", limits::VALUE_BYTES)));
            }
        }
        self.check_growth(&self.books.kinds[kind as usize].creator, new.saturating_sub(old))
    }

    /// Also logs the token's holder, if a client has asked. Returns the revision of the last change before that.
    pub(in crate::owner) fn record_supply_for(
        &mut self,
        by: Option<&Name>,
        id: &Name,
        (minted, burned): (&Items, &Items),
        cx: &Context,
    ) -> u64 {
        let before = self.books.revision;
        self.record_supply(id, minted, burned, cx);
        let revision = self.books.revision;
        if let Some(by) = by.filter(|_| revision > before) {
            self.record_asker(ArchiveEffect::By(by.clone()), cx);
        }
        revision
    }

    pub(in crate::owner) fn record_supply(&mut self, id: &Name, minted: &Items, burned: &Items, cx: &Context) {
        if !minted.is_empty() || !burned.is_empty() {
            self.record(Effect::Supply { id: id.clone(), minted: minted.clone(), burned: burned.clone() }, cx);
        }
    }
}
