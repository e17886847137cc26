//! Follows the handlers that a sleeper has its own object run later: by a send, a timer or a reply.
//!
//! Two sleepers that one test has let through would otherwise both have the last apple taken for them.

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
            self.follow_later(arguments.get(1));
        }
        if call == "send" && arguments.get(3).tables().any(|table| self.tables[table].fields.contains_key("reply")) {
            let reply = self.index(arguments.get(3), &Value::data(Key::text("reply")));
            self.follow_later(&reply);
        }
    }

    fn follow_later(&mut self, name: &Value<'t>) {
        if let Some(later) = &mut self.later {
            if later.names.insert(name.key.symbol) {
                self.walk_aside(name);
            }
            return;
        }
        self.charge(self.flow.size());
        let old = self.flow.current().filter(|(_, gap)| gap.is_some_and(|gap| gap.kind.lets_handlers_in()));
        let old = Vec::from_iter(old.map(|(read, _)| read));
        // One that has tested a flag and set it at once keeps its rivals out.
        let is_flag = |read: &ReadId| {
            let is_shared = self.reads[*read].place.0.iter().all(|key| key.is_constant);
            is_shared && self.reads[*read].is_tested() && self.flow.owns(&self.reads[*read].place)
        };
        if old.iter().any(is_flag) {
            return;
        }
        let is_open_test = |read: &ReadId| self.reads[*read].is_tested() && self.flow.action_on(*read).is_none();
        let old_tests = BTreeSet::from_iter(old.into_iter().filter(is_open_test));
        if !old_tests.is_empty() && matches!(self.waits, Waits::Open | Waits::Unsure) {
            self.later = Some(Later { old_tests, first_read: self.reads.len(), names: [name.key.symbol].into() });
            self.walk_aside(name);
            self.later = None;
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
        self.later.as_ref().is_some_and(|later| {
            let mut own =
                self.flow.conditions.iter().flat_map(|(_, outcome)| outcome.sources.range(later.first_read..));
            !later.old_tests.contains(&read)
                || !effort::afford(self.flow.size())
                || own.any(|own| self.reads[*own].may_see(place))
        })
    }
}
