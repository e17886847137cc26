//! Stops a stored handler that tests a `kept` table, once a rival's edit would have changed the outcome.
//!
//! In a script that version 0.2.0 could have deployed, such a table is a copy. A handler that also reads the same entry anew counts on that,
//! and is left alone.

use super::guard::Places;
use super::reasons::Reason;
use super::values::{Key, Place};
use super::walk::{STEPS_MAX, Waits, Walk};
use super::{Part, Verdict};
use crate::context::Context;
use crate::lookup::Lookup;
use crate::luau::Stack;
use crate::paths::Path;
use crate::value;
use lanternfall_model::{Error, handler_of};

/// A loop may fetch a table in each round, and it is the first ones that it keeps.
const COPIES_MAX: usize = 16;

/// The entries that a handler tests in its copies, and that some handler edits. Also returns the steps of the further walks.
pub(super) fn tested_entries<'t>(walk: &mut Walk<'t>, verdict: &Verdict<'t>) -> (Vec<(Place<'t>, Vec<Reason>)>, usize) {
    let Verdict { kept, reads, .. } = verdict;
    let mut looks =
        Vec::from_iter(kept.looks.iter().filter(|look| kept.tested.contains(&look.formula)).take(COPIES_MAX));
    looks.retain(|look| !kept.fresh_reads.iter().any(|read| look.is_repeated_by(&reads[*read])));
    let (mut edits, mut steps) = (Vec::new(), 0);
    for name in
        walk.handler_names().into_iter().filter(|name| !matches!(name, Key { text: Some("_init" | "_upgrade"), .. }))
    {
        if looks.is_empty() || steps > 4 * STEPS_MAX {
            break;
        }
        let other = walk.handler(name, Waits::Open);
        steps += 1 + other.steps;
        edits.extend(other.kept.edits);
    }
    let missed = looks.into_iter().filter(|look| edits.iter().any(|(place, _)| look.may_miss(place)));
    let reasons =
        |read: Option<usize>| read.map_or_else(|| vec![Reason::unknown()], |read| Reason::as_it_was(&reads[read]));
    (missed.map(|look| (look.place.clone(), reasons(look.read))).collect(), steps)
}

impl Context<'_> {
    fn tested_copies(&mut self) -> Option<&Places> {
        self.guards.as_deref_mut()?.tested_copies(handler_of(&self.run.event))
    }

    /// Call it before a turn ends in a wait.
    #[inline]
    pub fn note_copies(&mut self, stack: Stack) {
        let has_tables = || self.run.state.tables().next().is_some() || self.run.stores.is_some();
        if self.run.notes.rules.refuse_misled() && has_tables() && self.tested_copies().is_some() {
            self.keep_copies(stack);
        }
    }

    #[cold]
    fn keep_copies(&mut self, stack: Stack) {
        let stored = self.run.stores.iter().flat_map(|stores| stores.tables_of(self.run.turn));
        let (tables, copies) = (self.run.state.tables().chain(stored), &mut self.run.outdated.copies);
        let places = self.guards.as_deref_mut().and_then(|it| it.tested_copies(handler_of(&self.run.event)));
        let is_tested = |part: Part| places.is_some_and(|places| places.may_lie_in(part));
        for (part, table) in tables.filter(|(part, _)| is_tested(*part)).take(COPIES_MAX - copies.len()) {
            copies.extend(Path::of(part).map(|path| (path, stack.keep_value(stack.kept(table)))));
        }
    }

    /// When a wait has ended, and others have come in: has the handler's reads of those copies checked whose tests would fail.
    #[cold]
    pub fn review_copies(&mut self, stack: Stack) -> Result<(), Error> {
        let copies = Vec::from_iter(self.run.outdated.copies.iter().map(|(path, it)| (path.clone(), stack.kept(it))));
        let lookup = &mut Lookup::default();
        for (path, table) in copies {
            if let Some(now) = self.glance_at(path.part(), lookup)
                && let Ok(old) = value::encode(stack, table, 0, None)
                && self.upsets_copy(path.part(), [old.bytes(), now.bytes()])
            {
                self.run.outdated.compare(stack, path.part(), table, [old.bytes(), now.bytes()])?;
            }
        }
        Ok(())
    }
}
