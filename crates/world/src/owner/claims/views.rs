//! The fields that a handler claims for its views' sake. Handlers whose views agree share them, since none of those
//! can overwrite a record of a newer view. Such a claim reads *some* of its field, and a sharer changes only some.

use super::{LOOK_COST, LOOKS};
use crate::ledger::{Mode, Part, Uses};
use crate::owner::Owner;
use crate::owner::handlers::Handler;
use crate::owner::turn::Actions;
use lanternfall_model::Name;

impl Handler {
    /// Adds those fields to what a turn has used.
    pub(super) fn claim_for_views(&mut self, fields: Vec<Name>, actions: &Actions, used: &mut Uses) {
        if fields.is_empty() {
            return;
        }
        self.footprint = self.footprint(actions);
        for field in fields.into_iter().map(Part::Field) {
            let is_used = [Mode::Reads, Mode::Changes].into_iter().any(|mode| used.0.contains(&(field.clone(), mode)));
            used.add(field, if self.footprint.is_none() || is_used { Mode::Reads } else { Mode::ReadsSome });
        }
    }
}

impl Owner {
    /// Lets a handler that would share the gate join the holders of such fields, if their views all agree with its own.
    pub(super) fn join_viewers(&mut self, handler: &Handler, wanted: &mut Uses) {
        let (Some(contest), Some(own)) = (self.contest(handler), &handler.footprint) else { return };
        let mut looks = 0;
        let mut agrees = |holder: u64| {
            looks += 1;
            let holder = self.handlers.by_id.get(&holder).filter(|_| looks <= LOOKS);
            holder.and_then(|it| it.footprint.as_ref()).is_some_and(|it| own.agrees_with(it))
        };
        for field in Vec::from_iter(viewers_fields(wanted).cloned()) {
            if contest.holders(&field, Mode::ReadsSome).all(&mut agrees) {
                share(field, wanted);
            }
        }
        self.queues.charge(LOOK_COST * looks * own.len().div_ceil(4));
    }
}

/// A holder does not wait for those that it has joined, or that have joined it.
pub(super) fn pass_viewers(held: &Uses, wanted: &mut Uses) {
    viewers_fields(held).for_each(|field| share(field.clone(), wanted));
}

fn viewers_fields(uses: &Uses) -> impl Iterator<Item = &Part> {
    uses.0.iter().filter(|used| matches!(used, (Part::Field(_), Mode::ReadsSome))).map(|(field, _)| field)
}

fn share(field: Part, wanted: &mut Uses) {
    if wanted.0.remove(&(field.clone(), Mode::Changes)) {
        wanted.add(field, Mode::ChangesSome);
    }
}
