//! A write that also sets keys of stores or the `state_version`, mints a unique item or removes the script.

use crate::context::Context;
use crate::ledger::{Delta, Effect, INIT_TIMER};
use crate::owner::Owner;
use crate::owner::running::keyed::StoreGrowth;
use crate::request::Caller;
use lanternfall_model::mending::{Guard, Mend};
use lanternfall_model::protocol::{Outcome, Reply, Supply};
use lanternfall_model::{Error, Items, Name, Packed};

impl Owner {
    /// Every check comes before the first change.
    pub(super) fn mend(&mut self, id: &Name, mend: &Mend, caller: &Caller, cx: &mut Context) -> Outcome {
        let Mend { supply, entries, state_version, mint_unique, removes_script } = mend;
        if state_version.is_some() || *removes_script {
            self.check_at_rest(id, *removes_script)?;
        }
        let (creator, mut growth) = (self.books.creator_of(id), StoreGrowth::default());
        entries
            .iter()
            .try_for_each(|(store, key, value)| self.check_set((id, &creator), (store, key, value), &mut growth))?;
        let (mut supply, mut item) = (Supply::clone(supply), None);
        if let Some(unique) = mint_unique {
            let name = self.running.name_unique(&unique.kind()?, &self.books, &mut cx.link);
            supply.mint = supply.mint.plus(&Items::unique(&name, Packed::EMPTY_MAP.patched(&unique.properties)));
            item = Some(name);
        }
        self.supply(id, &supply, caller, cx)?;

        for (store, key, value) in entries.iter().cloned() {
            self.set_key(id, store, key, value, cx);
        }
        if let Some(version) = state_version.filter(|version| *version != self.books.state_version_of(id)) {
            // This raises the object's version, so that an `if_version` sees the change.
            self.record(Effect::State { id: id.clone(), change: Delta::Patch(Packed::EMPTY_MAP, None) }, cx);
            self.set_state_version(id, version, cx);
            self.hurry_start(id, cx);
        }
        if *removes_script {
            self.remove_script(id, cx);
        }
        let version = self.books.objects.get(id).expect("the request found it").version;
        Ok(item.map_or(Reply::Version(version), |item| Reply::Result { result: Packed::text(&item), version }))
    }

    #[cold]
    pub(super) fn check_guard(&self, id: &Name, guard: Guard) -> Result<(), Error> {
        let now = self.standing_of(id).expect("the request found it");
        let objection = match guard.state_version {
            _ if now.life != guard.life => "has been deleted and made again",
            Some(_) if now.is_starting => "has an _init or _upgrade that has not finished",
            Some(version) if version != now.state_version => "has got another state_version",
            _ => return Ok(()),
        };
        Err(Error::conflict_at(id, objection))
    }

    /// A handler that has begun knows the state in the shape that it had. An `_upgrade` that has yet to begin does not.
    fn check_at_rest(&self, id: &Name, gives_up_init: bool) -> Result<(), Error> {
        if self.handlers_of(id).next().is_some() {
            return Err(Error::conflict_at(id, "has a suspended handler; try again when it has ended"));
        }
        if self.books.is_dormant(id) || (!gives_up_init && self.books.timer(id, &INIT_TIMER).is_some()) {
            return Err(Error::conflict_at(id, "has an _init that has not finished"));
        }
        self.check_has_its_script(id)
    }
}
