//! How long a whole event may take, if neither it nor anything that it can wait for needs a failed node.
//!
//! An actor's code is opaque, so it may wait for any handler of its object that is under way, and each for its callees
//! and for the holders that its writes clash with. The event takes no longer than all of those would, one after the other.

use super::course::{Course, LONGEST_CALL, Span, time_covered};
use super::obstacles;
use crate::history::{Attempt, History, SCRIPT_TICK};
use crate::workload::{Action, Step, Tag};
use lanternfall_model::{MS, Micros};

pub struct Events<'h>(Course<'h>);

impl<'h> Events<'h> {
    pub fn of(history: &'h History<'h>) -> Events<'h> {
        Events(Course::of(history))
    }

    /// The handlers that the event may wait for, and its own.
    pub fn group(&self, event: &Attempt) -> Vec<Tag> {
        let (course, plan) = (&self.0, self.0.history.plan);
        let overlaps = |handler: &Tag| {
            let copies = course.history.attempts[*handler].iter().map(|it| it.ended);
            // A reader whose client has given up holds its object until its letter is refused, and then prints no end.
            let copies = copies.chain(course.left_at(*handler).map(|at| at + SCRIPT_TICK));
            course.asked_at(*handler).is_some_and(|at| at <= event.ended)
                && course.ended_at(*handler).or(copies.max()).is_none_or(|at| at >= event.began)
        };
        let mut group = vec![event.tag];
        for at in 0.. {
            let Some(&member) = group.get(at) else { break };
            let callee = |step| if let Action::Call { handler } = plan.action(step) { Some(*handler) } else { None };
            let writes = course.steps_of(member).filter(|step| matches!(plan.action(*step), Action::Write { .. }));
            let is_slow = |(from, until): Span| until - from > course.history.scenario.unhindered();
            let slow_writes = writes.filter(|write| course.waited(*write).is_some_and(is_slow));
            let at_targets = slow_writes.flat_map(|write| obstacles::rivals_of_write(course, write));
            let rivals = course.handlers_of(&plan.steps[member].host).chain(at_targets).filter(overlaps);
            for other in rivals.chain(course.steps_of(member).filter_map(callee)) {
                if !group.contains(&other) {
                    group.push(other);
                }
            }
        }
        group
    }

    pub fn steps<'a>(&'a self, group: &'a [Tag]) -> impl Iterator<Item = Tag> {
        group.iter().flat_map(|handler| self.0.steps_of(*handler))
    }

    /// Whether the callee, or one that it calls, asks for a lock that the caller has taken. Such a call can only time out.
    fn needs_callers_lock(&self, call: Tag, callee: Tag) -> bool {
        let (course, plan) = (&self.0, self.0.history.plan);
        let lock_of = |step: Tag| match &plan.steps[step] {
            Step { action: Action::Lock { name }, host, .. } => Some((host, *name)),
            _ => None,
        };
        let own = plan.handler_of(call).into_iter().flat_map(|caller| course.steps_of(caller));
        let held = Vec::from_iter(own.filter(|step| *step < call).filter_map(lock_of));
        let is_awaited = |step: &Tag| {
            let mut between = plan.ancestors(*step).take_while(|above| *above != call).map(|above| plan.action(above));
            between.all(|it| matches!(it, Action::Handler(_) | Action::Call { .. } | Action::All { .. }))
        };
        plan.inside(callee).filter(is_awaited).filter_map(lock_of).any(|lock| held.contains(&lock))
    }

    /// How long the group's writes and calls stood behind their objects' earlier letters, while the event lasted.
    pub fn time_behind_letters(&self, group: &[Tag], event: &Attempt) -> Micros {
        let waits = self.steps(group).filter_map(|step| Some((step, self.0.waited(step)?)));
        let spans = waits.flat_map(|(step, (made, heard))| {
            let held = obstacles::behind_held_letters(&self.0, step).into_iter();
            held.map(move |(from, until)| (from.max(made), until.min(heard))).filter(|(from, until)| from < until)
        });
        time_covered(spans, (event.began, event.ended))
    }

    /// Each wait may come twice, since a turn may run again.
    pub fn time_allowed(&self, group: &[Tag]) -> Micros {
        let (plan, unhindered) = (self.0.history.plan, self.0.history.scenario.unhindered());
        let time = |step| match plan.action(step) {
            Action::Call { handler } if self.needs_callers_lock(step, *handler) => {
                let Step { timeout_ms, keyed, .. } = plan.steps[step];
                let each = timeout_ms.map_or(LONGEST_CALL, |ms| u64::from(ms) * MS * 102 / 100) + unhindered;
                each * if keyed { 2 } else { 1 }
            }
            Action::Sleep { ms } | Action::Bump { ms } => 2 * ms * MS + unhindered,
            Action::Read { .. } | Action::Write { .. } | Action::Trade { .. } | Action::Call { .. } => 2 * unhindered,
            Action::Handler(_) | Action::Spin { .. } => unhindered,
            _ => 0,
        };
        self.steps(group).map(time).sum()
    }
}
