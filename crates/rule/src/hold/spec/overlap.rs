//! The two ways in which the rule lets handlers overlap: one passes a holder, or one lets go at its letter.
//!
//! Neither is foreseen. The handler runs, and the history is dropped if it turns out to have clashed.

use super::{CHANGED, Handler, Rule, SENDS, Spec, UNUSED, Uses, clash};
use crate::hold::ids::{self, Id};
use crate::hold::program::{CONFLICT, Op, Scenario, waits_again};

impl Spec {
    /// Runs a whole handler beside a holder, if it takes one turn, looks at nothing outside and does not clash.
    pub(super) fn pass(self, id: Id, scenario: &Scenario, next: &mut Vec<Spec>) {
        let Some(at) = self.find(id) else { return next.push(self) };
        let handler = &self.handlers[at];
        let object = &self.objects[handler.object];
        let stays_in_its_turn = match scenario.programs[handler.program].get(handler.line) {
            Some(Op::Trade | Op::Redeem) => !handler.has_coin,
            op => op.is_none_or(|op| op.suits_a_leaf() && !op.is_read() && *op != Op::Sleep),
        };
        let bars = |holder: &Handler| {
            let is_same_avatar = scenario.has_avatars_lane() && (holder.id, id) == ids::PIPED;
            let is_same_sender = holder.from.is_some() && holder.from == handler.from;
            let has_only_looked = holder.id == object.inside[0] && holder.has_looked && !holder.has_effect;
            is_same_avatar || is_same_sender || has_only_looked
        };
        let is_barred = self.handlers.iter().filter(|other| object.inside.contains(&other.id)).any(bars);
        let has_looked = handler.has_looked || ids::is_timer(id);
        if self.rule == Rule::Alone || !stays_in_its_turn || is_barred || has_looked || clash(handler.used, object.used)
        {
            return;
        }
        let mut steps = Vec::new();
        self.run_line(at, scenario, &mut steps);
        for spec in steps {
            spec.pass(id, scenario, next);
        }
    }

    /// Whether the handler's next line writes to another object or calls its leaf, and only plain code follows.
    pub(super) fn may_let_go(&self, at: usize, scenario: &Scenario) -> bool {
        let Handler { object, program, line, .. } = self.handlers[at];
        let views_caller = |callee: usize| scenario.programs[callee].iter().any(|op| op.viewed() == Some(object));
        let is_harmless = match scenario.programs[program][line] {
            Op::Write(other, ..) => other != object,
            Op::Call(other, callee) => {
                other != object && (scenario.is_redeployed || (scenario.is_leaf(callee) && !views_caller(callee)))
            }
            _ => false,
        };
        self.rule != Rule::Alone && is_harmless && scenario.accepts(&scenario.programs[program][line + 1..])
    }

    /// Runs the rest of a handler that let go, in one step.
    ///
    /// If the rest uses the object, no one may have clashed with the handler meanwhile, except with its counts. Once it
    /// has looked outside, only other counts may have clashed with those. The rest of an elder counts as earlier than the
    /// whole handler, unless the handler's first turn could tell.
    pub(super) fn come_back(mut self, at: usize, scenario: &Scenario, next: &mut Vec<Spec>) {
        let before = self.handlers[at].clone();
        let rest = &scenario.programs[before.program][before.line..];
        if waits_again(rest) {
            let (used, missed, missed_counts) = (UNUSED, UNUSED, UNUSED);
            self.handlers[at] = Handler { let_go_for: None, is_outside: true, used, missed, missed_counts, ..before };
            return next.push(self);
        }
        if scenario.is_misproved && !rest.is_empty() {
            let mut spec = self.clone();
            spec.handlers[at].result = vec![CONFLICT];
            spec.finish(at);
            next.push(spec);
        }
        let missed_before = Vec::from_iter(self.handlers.iter().map(|other| other.missed));
        let counts = self.run_rest(at, &scenario.programs[before.program]);
        let used = self.handlers[at].used;
        let held = std::array::from_fn(|part| before.used[part].max(used[part].saturating_sub(counts[part])));
        let has_clashed = (before.has_looked && clash(used, before.missed))
            || clash(held, before.missed)
            || clash(held, before.missed_counts)
            || clash(used, self.objects[before.object].used);
        if used != UNUSED && has_clashed {
            return;
        }
        for (other, missed) in self.handlers.iter_mut().zip(missed_before) {
            if other.object != before.object || other.let_go_for.is_none() {
                continue;
            }
            let follows = other.elders.contains(&before.id) && !(other.has_looked && rest.contains(&Op::Now));
            // The other's letter has passed these sends. They have then landed late, and are earlier only than its sends.
            let sends = rest.iter().any(|op| matches!(op, Op::Send(..) | Op::Inquire(..)));
            other.elders.retain(|elder| *elder != before.id);
            for part in 0..counts.len() {
                if follows && (part == SENDS || !sends) && other.used[part] + used[part] <= CHANGED {
                    other.missed[part] = missed[part];
                } else if counts[part] == CHANGED {
                    (other.missed[part], other.missed_counts[part]) = (missed[part], CHANGED);
                }
            }
        }
        self.finish(at);
        next.push(self);
    }

    /// Leaves only the rest's uses in `used`, and returns those of them that are counts.
    fn run_rest(&mut self, at: usize, lines: &[Op]) -> Uses {
        let (has_looked, mut counts) = (self.handlers[at].has_looked, UNUSED);
        self.handlers[at].used = UNUSED;
        while let Some(&op) = lines.get(self.handlers[at].line) {
            match op {
                Op::Add(field) if self.handlers[at].used[field] == 0 => counts[field] = CHANGED,
                Op::Put(field) | Op::Set(field, _) => counts[field] = 0,
                Op::Send(..) if !has_looked => counts[SENDS] = CHANGED,
                _ => {}
            }
            self.run_local(at, lines);
        }
        counts
    }
}
