//! Finds the waits at which a handler holds up another run of itself, for `check`.
//!
//! It sums uses forwards too, from each handler down through the functions that it calls.

use super::sets::SetId;
use super::{Analysis, FunctionId, Key, Use, Wait, successors};
use crate::bytecode::plain::{self, Kind};
use lanternfall_model::Set;
use std::collections::{BTreeMap, BTreeSet};

/// What rivals wait for. A name is None where the code computes it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claimed<'a> {
    Field(Option<&'a str>),
    Store(Option<&'a str>),
    WholeState,
    Items,
    /// It may be destroyed.
    Object,
}

/// By module and line. With none, it is only the gate that they wait for.
pub type Claims<'a> = BTreeMap<(Option<&'a str>, u32), BTreeSet<Claimed<'a>>>;

impl<'a> Analysis<'a> {
    /// It has steps of its own. If they run out, the list is cut short.
    pub fn claims(&mut self) -> Claims<'a> {
        self.uses.steps = 0;
        // A function, with what its callers have done and have ahead, and whether they are all plain, and all only return.
        let mut calls: Vec<_> = self.handlers.iter().map(|id| (*id, SetId::EMPTY, SetId::EMPTY, [true; 2])).collect();
        let (mut seen, mut claims) = (Set::default(), Claims::new());
        while let Some(call @ (id, done, later, [are_plain, only_return])) = calls.pop() {
            if !self.waits(self.whole[id as usize]) || !seen.insert(call) {
                continue;
            }
            // What an upvalue holds is known only once the script is loaded, so each is taken to be harmless.
            let (chunk, function) = (self.program.chunk(id), self.program.function(id));
            let upvalues = vec![Kind::Builtin; u8::MAX.into()];
            let is_plain = are_plain && plain::uses(chunk, function, &upvalues, self.handlers.contains(&id)).is_some();
            for (position, behind) in self.sum_forwards(id, done) {
                self.uses.steps += function.code.len() / 8;
                let only_returns = only_return && plain::uses_after(chunk, function, position + 1) == Some(Vec::new());
                let step = self.steps[id as usize][position];
                let ahead = self.uses.union(step.ahead, later);
                let callees: Vec<_> = self.callees(step.own).collect();
                for &callee in &callees {
                    let is_sibling =
                        |other: &&FunctionId| **other != callee && self.uses.has(step.own, Use::Waits(Wait::Join));
                    let siblings: Vec<_> =
                        callees.iter().filter(is_sibling).map(|it| self.whole[*it as usize]).collect();
                    let siblings = self.uses.union_of(siblings);
                    self.uses.steps += callees.len();
                    calls.push((callee, behind, self.uses.union(ahead, siblings), [is_plain, only_returns]));
                }
                if self.ends_turn(step.own, behind) {
                    let module = self.program.parts[self.program.functions[id as usize]].0;
                    let has_used = self.uses.members(behind).any(Use::may_touch_object);
                    let is_proved = only_returns || self.only_reads(ahead) || (is_plain && !self.waits(ahead));
                    let mut clashes = self.clashes(behind, ahead);
                    // An offer uses all of the object's items.
                    let has_offer = [Use::Waits(Wait::Call), Use::Trades].iter().all(|it| self.uses.has(step.own, *it));
                    clashes.extend(has_offer.then_some(Claimed::Items));
                    if !clashes.is_empty() || (has_used && !is_proved) {
                        claims.entry((module, function.lines[position])).or_default().extend(clashes);
                    }
                }
            }
        }
        claims
    }

    /// What may have been used before each instruction that waits.
    fn sum_forwards(&mut self, id: FunctionId, done: SetId) -> Vec<(usize, SetId)> {
        let (function, steps) = (self.program.function(id), &self.steps[id as usize]);
        let (mut before, mut pending) = (BTreeMap::from([(0, done)]), BTreeSet::from([0]));
        while let Some(position) = pending.pop_first().filter(|_| !self.uses.is_spent()) {
            self.uses.steps += 2;
            let mut after = self.uses.union(before[&position], steps[position].all);
            // A sleep or a lock ends all claims.
            if self.uses.has(steps[position].own, Use::Waits(Wait::Rest)) {
                let waits: Vec<_> = self.uses.members(after).filter(|it| matches!(it, Use::Waits(_))).collect();
                after = self.uses.of(&waits);
            }
            for next in successors(function, position) {
                let is_new = !before.contains_key(&next);
                pending.extend((self.uses.grow(before.entry(next).or_default(), after) || is_new).then_some(next));
            }
        }
        before.into_iter().filter(|(position, _)| self.waits(steps[*position].all)).collect()
    }

    /// A turn's first trade only pauses it, and so does a read before the first effect.
    fn ends_turn(&self, own: SetId, behind: SetId) -> bool {
        let [is, follows] = [own, behind].map(|uses| move |wait| self.uses.has(uses, Use::Waits(wait)));
        is(Wait::Call)
            || (is(Wait::Trade) && follows(Wait::Trade))
            || (is(Wait::Read) && (follows(Wait::Trade) || follows(Wait::Call)))
    }

    fn clashes(&mut self, behind: SetId, ahead: SetId) -> Vec<Claimed<'a>> {
        let later: Vec<_> = self.uses.members(ahead).filter(|it| it.may_touch_object()).collect();
        if later.is_empty() {
            return Vec::new();
        }
        let (done, will) = (self.uses.members(behind), |wanted| self.uses.has(ahead, wanted));
        let name = |key: Option<Key>| key.map(|key| self.names[key as usize]);
        let changes_all = will(Use::ChangesAnyField) || will(Use::CallsItself);
        let changes_a_field = changes_all || later.iter().any(|it| matches!(it, Use::Changes(_)));
        let clashes = done.filter_map(|done| match done {
            Use::Changes(key) => Some(Claimed::Field(name(key))),
            Use::Reads(key) if changes_all || will(Use::Changes(key)) => Some(Claimed::Field(name(key))),
            Use::ChangesAnyField => Some(Claimed::WholeState),
            Use::ReadsAnyField if changes_a_field => Some(Claimed::WholeState),
            Use::ChangesStore(key) => Some(Claimed::Store(name(key))),
            Use::ReadsStore(key) | Use::ListsStore(key) if will(Use::ChangesStore(key)) => {
                Some(Claimed::Store(name(key)))
            }
            Use::CountsItems if will(Use::Trades) => Some(Claimed::Items),
            _ => None,
        });
        clashes.chain(will(Use::Destroys).then_some(Claimed::Object)).collect()
    }
}
