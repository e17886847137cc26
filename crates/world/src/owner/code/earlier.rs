//! Finds the code that serves an object while its upgrade waits for *holders*, the handlers that must finish first.
//!
//! That is the last version with the object's `state_version`, of the script that last served it. After a `set-script` this may be the
//! holders' own, so they note each other script that takes over as their `successor`.

use crate::context::Context;
use crate::ledger::Kind;
use crate::owner::Owner;
use crate::owner::code::scripts::homes;
use crate::versions::{FIELDS, dropped_in, is_deleted, stored};
use lanternfall_model::Name;
use lanternfall_script::Script;
use std::sync::Arc;

impl Owner {
    /// The same creator's kind for a script that an object has left. A restore may not have brought it back.
    pub(in crate::owner) fn earlier_kind(&mut self, present: u32, script: Name, cx: &mut Context) -> u32 {
        let position = self.kind(&self.books.kinds[present as usize].creator.clone(), &Some(script), cx);
        self.pin_homes_of(position, cx);
        self.begins_to_load_kind(position, cx);
        if position != present && self.knows_versions(position, cx) {
            self.rebind(position, cx);
        }
        position
    }

    pub(in crate::owner) fn known_earlier_kind(&self, present: u32, script: Name) -> Option<u32> {
        self.code.scripts.positions.get(&(self.books.kinds[present as usize].creator.clone(), Some(script))).copied()
    }

    /// Whether this node has heard from every home of the kind's script. An object may have run the operator's before its creator's.
    pub(in crate::owner) fn knows_versions(&self, position: u32, cx: &Context) -> bool {
        let Kind { creator, script, .. } = &self.books.kinds[position as usize];
        let mut homes = script.iter().flat_map(|script| homes(creator, script));
        homes.all(|(id, _)| cx.replicas.newest(&id).is_some()) && self.has_current_copy(position, cx)
    }

    /// Whether this node's replica has the deploy that the kind runs, if any.
    fn has_current_copy(&self, position: u32, cx: &Context) -> bool {
        let kind = &self.books.kinds[position as usize];
        kind.code.is_none_or(|code| self.copies_for(kind, cx).first().is_some_and(|(rank, _)| *rank >= code.rank))
    }

    /// The code that was current last among the versions of an object's script that fit its state. None if the script keeps no
    /// such version, or if that is an older one and this node has yet to hear from its home.
    #[cold]
    pub(in crate::owner) fn last_fitting_code(
        &mut self,
        id: &Name,
        position: u32,
        holders: &[Arc<Script>],
        cx: &Context,
    ) -> Option<Arc<Script>> {
        let version = self.books.state_version_of(id);
        let fits = |script: &Script| script.state_version() == version && !is_deleted(script);
        if let Some(earlier) = self.code.scripts.kinds[position as usize].earlier.as_ref().filter(|it| fits(it)) {
            return Some(earlier.clone());
        }
        // After a `set-script` the current version usually fits, and the shard has that while its home is down.
        if let Some(current) = self.loaded_code(position, cx).filter(|it| fits(it)) {
            return Some(self.code.scripts.kinds[position as usize].earlier.insert(current).clone());
        }
        let kind = &self.books.kinds[position as usize];
        if kind.code.is_none() || !self.has_current_copy(position, cx) {
            return None;
        }
        let states = self.copies_for(kind, cx);
        self.schedule.queues.charge(states.iter().map(|(_, state)| state.bytes().len() / 4).sum());
        let mut copies =
            states.iter().map(|(_, state)| Vec::from_iter(FIELDS.iter().map_while(|field| stored(state, field))));
        if let Some(script) = copies.next()?.into_iter().find(fits) {
            return Some(self.code.scripts.kinds[position as usize].earlier.insert(Arc::new(script)).clone());
        }
        let dropped = dropped_in(states[0].1);
        if let Some(holder) = holders.iter().find(|holder| dropped.contains(&(version, holder.hash))) {
            return Some(holder.clone());
        }
        // The operator's, which the creator's has replaced. It is not cached, since the kind's other objects may never have run it.
        let is_running = |script: &Script| holders.iter().any(|holder| holder.hash == script.hash);
        if states.len() == 1 {
            // Its home has not answered, but a holder may run the last version that the shard had.
            let replaced = self.code.scripts.kinds[position as usize].replaced.as_deref()?;
            return holders.iter().find(|holder| holder.hash == *replaced && fits(holder)).cloned();
        }
        copies.find(|versions| versions.iter().any(is_running))?.into_iter().find(fits).map(Arc::new)
    }
}
