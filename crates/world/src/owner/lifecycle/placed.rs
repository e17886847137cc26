//! A thing's item keeps the `state_version` of its `saved`. If the script has another by the time that the item is placed, the
//! thing runs `_upgrade` first and then `_init`.
//!
//! Both run from the timer of `_init`, so that this is still owed after a failure or a failover.

use crate::context::Context;
use crate::ledger::INIT_TIMER;
use crate::owner::Owner;
use crate::owner::objects::starts::{BEFORE, PLACED};
use crate::previous;
use crate::versions::check_fit;
use lanternfall_model::things::{is_thing, own_item, saved_version, with_saved};
use lanternfall_model::{Name, Packed};
use lanternfall_script::Script;

impl Owner {
    /// For the arguments of an `_upgrade` that is about to begin.
    pub(super) fn with_saved_before(&self, id: &Name, args: Packed, cx: &Context) -> Packed {
        match self.books.objects.get(id).filter(|_| is_thing(id) && previous::items_keep_versions(cx.link.format)) {
            Some(thing) => args.patched(&Packed::map([(BEFORE, with_saved(&Packed::EMPTY_MAP, &thing.state))])),
            None => args,
        }
    }

    /// For an object whose `_init` is due.
    pub(super) fn must_upgrade_first(&self, id: &Name, script: &Script, cx: &Context) -> bool {
        let version_in_item = || {
            let items = &self.books.objects.get(id)?.items;
            saved_version(&Packed::from_bytes(items.properties_of(own_item(id, items)?.as_bytes())?))
        };
        self.books.state_version_of(id) != script.state_version()
            && previous::items_keep_versions(cx.link.format)
            && version_in_item().is_some()
    }

    /// Returns the arguments for `_upgrade`, unless the script cannot take the thing's state.
    pub(super) fn begin_upgrade_first(&mut self, id: &Name, script: &Script, cx: &mut Context) -> Option<Packed> {
        let (from, to) = (self.books.state_version_of(id), script.state_version());
        if let Err(error) = check_fit(id, from, script) {
            self.close_object(id, INIT_TIMER, &error, cx, |_| error.message.to_string());
            return None;
        }
        let (from, to) = (Packed::number(from.into()), Packed::number(to.into()));
        Some(Packed::map([("from", from), (PLACED, Packed::build(|writer| writer.bool(true))), ("to", to)]))
    }
}
