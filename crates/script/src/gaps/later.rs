//! Follows the handlers that a sleeper has its own object run later: by a send, a timer or a reply.
//!
//! Two sleepers that one test has let through would otherwise both have the last apple taken for them.

use super::changes::Stage;
use super::effort;
use super::values::{Key, Place, ReadId, Referent, Symbol, Value, Values};
use super::walk::{Waits, Walk};
use std::collections::BTreeSet;
use std::mem;

/// Present while such a handler is walked.
pub struct Later {
    /// The sleeper's tests from before a gap, on which it has not acted. Nothing else is its fault.
    old_tests: BTreeSet<ReadId>,
    first_read: ReadId,
    /// The names that have been followed.
    names: BTreeSet<Symbol>,
}

impl<'t> Walk<'t> {
    pub fn follow_later_handlers(&mut self, call: &str, arguments: &Values<'t>) {
        if call == "send" && arguments.get(0).referents.contains(&Referent::OwnId) || matches!(call, "after" | "every")
        {
            self.follow_later(arguments.get(1), arguments.get(2));
        }
        if call == "send" && arguments.get(3).tables().any(|table| self.tables[table].fields.contains_key("reply")) {
            let reply = self.index(arguments.get(3), &Value::data(Key::text("reply")));
            self.follow_later(&reply, arguments.get(2));
        }
    }

    fn follow_later(&mut self, name: &Value<'t>, args: &Value<'t>) {
        if let Some(later) = &mut self.later {
            if later.names.insert(name.key.symbol) {
                self.walk_aside(name);
            }
            return;
        }
        self.charge(self.flow.size());
        let old = self.flow.current().filter(|(_, gap)| gap.is_some_and(|gap| gap.kind.lets_handlers_in()));
        let is_open_test = |read: &ReadId| self.reads[*read].is_tested() && self.flow.action_on(*read).is_none();
        let old_tests = BTreeSet::from_iter(old.map(|(read, _)| read).filter(is_open_test));
        let has_old_args = self.by_age(args).1.iter().any(|(read, _)| self.flow.action_on(*read).is_none());
        if (has_old_args || !old_tests.is_empty()) && matches!(self.waits, Waits::Open | Waits::Unsure) {
            self.later = Some(Later { old_tests, first_read: self.reads.len(), names: [name.key.symbol].into() });
            let (own_changes, known) = (mem::take(&mut self.changed), self.faults.len());
            self.walk_aside(name);
            self.later = None;
            self.charge(self.changed.len() * self.flow.size() / 8);
            let changes = mem::replace(&mut self.changed, own_changes);
            let is_flag = |place: &Place<'t>| place.0.iter().all(|key| key.is_constant) && self.flow.owns(place);
            if self.given_up_at.is_none() && changes.iter().any(is_flag) {
                self.faults[known..].iter_mut().for_each(|fault| fault.stage = Stage::Closing);
            }
        }
    }

    /// The sleeper goes on as if nothing had run.
    fn walk_aside(&mut self, name: &Value<'t>) {
        let flow = self.fork();
        let (raised, branch, loop_start) = (self.raised.take(), self.branches.running.take(), self.loop_start.take());
        let (shifts, first_gap, compares_ages) = (mem::take(&mut self.shifts), self.first_gap, self.compares_ages);
        let (may_edit_event, event) = (self.may_edit_event, Value::data(self.unknown()));
        self.call_handler(name, event);
        (self.flow, self.raised, self.branches.running, self.loop_start) = (flow, raised, branch, loop_start);
        (self.shifts, self.first_gap, self.compares_ages) = (shifts, first_gap, compares_ages);
        self.may_edit_event = may_edit_event;
    }

    /// Whether a later handler may change this place whatever an old read has shown. It may if its own test of the place lets it.
    pub fn is_free_of(&self, read: ReadId, place: &Place<'t>) -> bool {
        self.later.as_ref().is_some_and(|later| !later.old_tests.contains(&read) || self.has_own_test_of(place))
    }

    pub fn has_own_test_of(&self, place: &Place<'t>) -> bool {
        let first_read = self.later.as_ref().map_or(0, |later| later.first_read);
        let mut own = self.flow.conditions.iter().flat_map(|(_, outcome)| outcome.sources.range(first_read..));
        !effort::afford(self.flow.size()) || own.any(|own| self.reads[*own].may_see(place))
    }
}
