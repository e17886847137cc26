//! When actors' handlers really ran and waited, whether or not anyone got their notes.
//!
//! An actor holds its object whenever a turn ends in a read, write, call or trade. The creators' logs show each turn that
//! counted, and the witnessed calls show the runs that paused or were undone.

use crate::asks::is_made_by;
use crate::cluster::true_time_of;
use crate::history::{History, SCRIPT_TICK, number_in};
use crate::workload::{Action, Tag};
use lanternfall_model::{MS, Map, Micros, Name, Reign, ShardId, limits};
use lanternfall_script::Call;
use lanternfall_world::{Inquiry, LogLine, WitnessedCall};

/// From and until.
pub type Span = (Micros, Micros);

/// No read, write, call or trade of an actor waits longer, on a clock that is 2% slow.
pub const LONGEST_CALL: Micros = limits::DEFAULT_TIMEOUT_MS as u64 * MS * 102 / 100;

pub struct Course<'h> {
    pub history: &'h History<'h>,
    /// By step: when turns that began it, and turns that ended it, counted.
    begins: Map<Tag, Vec<Micros>>,
    ends: Map<Tag, Vec<Micros>>,
    /// By handler: when an owner ended it, also if it failed or was dropped before its last step.
    exits: Map<Tag, Vec<Micros>>,
}

/// The spans in order, with those joined that are at most `gap` apart.
pub fn joined(spans: impl IntoIterator<Item = Span>, gap: Micros) -> Vec<Span> {
    let mut spans = Vec::from_iter(spans);
    spans.sort_unstable();
    spans.dedup_by(|later, earlier| {
        let meets = later.0 <= earlier.1 + gap;
        if meets {
            earlier.1 = earlier.1.max(later.1);
        }
        meets
    });
    spans
}

/// How much of the time from `from` until `until` lies in any of the spans.
pub fn time_covered(spans: impl IntoIterator<Item = Span>, (from, until): Span) -> Micros {
    joined(spans, 0).into_iter().map(|span| span.1.min(until).saturating_sub(span.0.max(from))).sum()
}

fn times(of: &Map<Tag, Vec<Micros>>, tag: Tag) -> impl Iterator<Item = Micros> {
    of.get(&tag).into_iter().flatten().copied()
}

impl<'h> Course<'h> {
    pub fn of(history: &'h History<'h>) -> Course<'h> {
        let mut course = Course { history, begins: Map::default(), ends: Map::default(), exits: Map::default() };
        for line in &history.cluster.logs {
            let (times, tag) = match line.text.split_once('\t') {
                Some(("begins", tag)) => (&mut course.begins, tag),
                Some(("ends", tag)) => (&mut course.ends, tag),
                _ => continue,
            };
            times.entry(tag.parse().expect("a tag")).or_default().push(true_time_of(line.unix_ms));
        }
        for end in history.cluster.witnessed_ends.iter().filter(|end| !end.args.field(b"tag").is_empty()) {
            let handler = number_in(&end.args, "tag") as Tag;
            if history.plan.steps.get(handler).is_some_and(|step| step.host == end.object) {
                course.exits.entry(handler).or_default().push(true_time_of(end.unix_ms));
            }
        }
        course
    }

    pub fn handlers_of(&self, object: &Name) -> impl Iterator<Item = Tag> {
        let plan = self.history.plan;
        plan.tags().filter(move |tag| plan.steps[*tag].host == *object && plan.handler(*tag).is_some())
    }

    /// The handler itself, and the steps that it takes.
    pub fn steps_of(&self, handler: Tag) -> impl Iterator<Item = Tag> {
        let plan = self.history.plan;
        plan.inside(handler).filter(move |tag| plan.handler_of(*tag) == Some(handler))
    }

    /// The handlers, calls and forks that led to a step, nearest first. A send or a timer has no causes.
    pub fn causes(&self, step: Tag) -> impl Iterator<Item = Tag> {
        let plan = self.history.plan;
        let waits =
            |tag: &Tag| matches!(plan.action(*tag), Action::Handler(_) | Action::Call { .. } | Action::All { .. });
        plan.ancestors(step).take_while(waits)
    }

    /// Whether the handler waited for the step and nothing else, from its call to the step's end.
    pub fn waits_for(&self, handler: Tag, step: Tag) -> bool {
        let is_awaited = |tag: Tag| match self.history.plan.action(tag) {
            Action::Call { .. } => self.history.attempts[tag].iter().all(|it| !it.is_in_doubt()),
            action => matches!(action, Action::Handler(_)),
        };
        self.causes(step).any(|cause| cause == handler)
            && self.causes(step).take_while(|cause| *cause != handler).all(is_awaited)
    }

    /// Whether the step is the write of a handler that does nothing else. Such a one prints nothing.
    pub fn only_writes(&self, step: Tag) -> bool {
        let plan = self.history.plan;
        plan.steps[step].parent.and_then(|parent| plan.handler(parent)).is_some_and(|handler| handler.passes)
    }

    pub fn began_at(&self, step: Tag) -> Option<Micros> {
        times(&self.begins, step).min()
    }

    /// When a run of the handler was last undone to ask another object's owner a question.
    pub fn last_question_at(&self, handler: Tag) -> Option<Micros> {
        let questions = self.witnessed(handler).filter(|it| it.inquiry == Some(Inquiry::Question));
        questions.map(|it| true_time_of(it.unix_ms)).max()
    }

    pub fn first_inquiry_at(&self, handler: Tag) -> Option<Micros> {
        self.witnessed(handler).filter(|it| it.inquiry.is_some()).map(|it| true_time_of(it.unix_ms)).min()
    }

    /// When an event last stopped keeping back its client's later requests. A reader that starts again may ask only then.
    pub fn made_way_at(&self, event: Tag) -> Option<Micros> {
        let asked_at = self.last_question_at(event).unwrap_or(0);
        times(&self.begins, event).filter(|at| *at >= asked_at).min().or(self.began_at(event))
    }

    pub fn ended_at(&self, step: Tag) -> Option<Micros> {
        times(&self.ends, step).max()
    }

    /// When an owner last ended the handler.
    pub fn left_at(&self, handler: Tag) -> Option<Micros> {
        times(&self.exits, handler).max()
    }

    /// When the handler was sent, called or due.
    pub fn asked_at(&self, handler: Tag) -> Option<Micros> {
        let plan = self.history.plan;
        let Some(cause) = plan.steps[handler].parent else {
            return self.history.attempts[handler].iter().map(|it| it.began).min();
        };
        let delay = if let Action::After { ms, .. } = plan.action(cause) { ms * MS * 98 / 100 } else { 0 };
        Some(self.began_at(cause)? + delay)
    }

    /// When the handler's turns counted.
    pub fn turns(&self, handler: Tag) -> impl Iterator<Item = Micros> {
        self.steps_of(handler).flat_map(|step| times(&self.begins, step).chain(times(&self.ends, step)))
    }

    pub fn witnessed(&self, handler: Tag) -> impl Iterator<Item = &WitnessedCall> {
        self.history.asks.get(&handler).into_iter().flat_map(|nodes| nodes.values().flatten().copied())
    }

    pub fn undoings(&self, handler: Tag) -> impl Iterator<Item = Micros> {
        self.witnessed(handler).filter(|it| it.call.is_none()).map(|it| true_time_of(it.unix_ms))
    }

    /// The reign in which the handler was last undone, up to that time.
    pub fn reign_at(&self, handler: Tag, time: Micros) -> Option<(ShardId, Reign)> {
        let host = &self.history.plan.steps[handler].host;
        let mut before = self.history.cluster.witnessed_moves.iter().filter(|it| true_time_of(it.unix_ms) <= time);
        before.rfind(|it| it.object == *host && number_in(&it.args, "tag") as Tag == handler).map(|it| it.reign)
    }

    /// When a turn of the handler was last undone, if that turn had yet to count at `now`.
    pub fn undone_before(&self, handler: Tag, now: Micros) -> Option<Micros> {
        let counted = self.turns(handler).filter(|at| *at < now).max();
        self.undoings(handler).filter(|at| *at <= now && Some(*at) >= counted).max()
    }

    pub fn was_held_for_new_code(&self, handler: Tag, at: Micros) -> bool {
        let mut undoings = self.witnessed(handler).filter(|it| it.call.is_none() && true_time_of(it.unix_ms) == at);
        undoings.all(|it| it.is_held)
    }

    pub fn was_undone_during(&self, handler: Tag, (from, until): Span) -> bool {
        self.undone_before(handler, from).is_some() || self.undoings(handler).any(|at| (from..=until).contains(&at))
    }

    /// From the turn that ended in the step until the one that heard of it.
    pub fn waited(&self, step: Tag) -> Option<Span> {
        let (began, last_began) = (self.began_at(step)?, times(&self.begins, step).max()?);
        let left = self.history.plan.handler_of(step).and_then(|handler| self.left_at(handler));
        let ended =
            [self.ended_at(step), left].into_iter().flatten().find(|at| *at >= last_began).unwrap_or_else(|| {
                // Its handler was lost with its owner. In a storm, the shard's clock may have stood still till then.
                let is_stormy = self.history.scenario.trouble.is_stormy();
                last_began.max(if is_stormy { self.history.ending.healed_at } else { 0 }) + 2 * LONGEST_CALL
            });
        Some((began, ended + SCRIPT_TICK))
    }

    /// The handler's steps at which it holds its object, and for how long.
    pub fn holds(&self, handler: Tag) -> impl Iterator<Item = (Tag, Span)> {
        use Action::*;
        let holds = |step: &Tag| {
            matches!(self.history.plan.action(*step), Read { .. } | Write { .. } | Call { .. } | Trade { .. })
        };
        self.steps_of(handler).filter(holds).filter_map(|step| Some((step, self.waited(step)?)))
    }

    /// A run may pause for a read or a trade, and keeps its place in any line meanwhile.
    pub fn pauses(&self, handler: Tag) -> Vec<Span> {
        self.pauses_at(handler, |call| matches!(call, Call::Read { .. } | Call::Trade { .. }))
    }

    pub fn trade_pauses(&self, handler: Tag) -> Vec<Span> {
        self.pauses_at(handler, |call| matches!(call, Call::Trade { .. }))
    }

    /// The pauses of the step's handler for its other reads and trades.
    pub fn pauses_beside(&self, step: Tag) -> Vec<Span> {
        let (plan, is_pause) =
            (self.history.plan, |call: &Call| matches!(call, Call::Read { .. } | Call::Trade { .. }));
        let is_another = |call: &Call| is_pause(call) && !is_made_by(call, step, plan.action(step));
        plan.handler_of(step).map(|handler| self.pauses_at(handler, is_another)).unwrap_or_default()
    }

    fn pauses_at(&self, handler: Tag, is_wanted: impl Fn(&Call) -> bool) -> Vec<Span> {
        let calls = Vec::from_iter(self.witnessed(handler));
        let may_pause = |it: &WitnessedCall| it.call.as_ref().is_some_and(&is_wanted);
        let pause = |(index, asked): (usize, &&WitnessedCall)| {
            let at = true_time_of(asked.unix_ms);
            let undone = calls[index..].iter().find(|it| it.call.is_none()).map(|it| true_time_of(it.unix_ms));
            // A turn that counted in the same millisecond may be the one before.
            let ends = undone.into_iter().chain(self.turns(handler).filter(|turn| *turn > at));
            let until = ends.filter(|end| *end >= at).fold(at + LONGEST_CALL, Micros::min);
            (at, until.min(self.ended_at(handler).unwrap_or(until)).max(at) + SCRIPT_TICK)
        };
        calls.iter().enumerate().filter(|(_, it)| may_pause(it)).map(pause).collect()
    }

    /// Before a turn that ends in a letter counts, its handler may hold the gate and wait for the target's, for a call's time.
    fn knocks(&self, handler: Tag) -> impl Iterator<Item = (Tag, Span)> {
        let letters = self
            .steps_of(handler)
            .filter(|step| matches!(self.history.plan.action(*step), Action::Write { .. } | Action::Call { .. }));
        letters.filter_map(|step| {
            let made = self.began_at(step)?;
            Some((step, (self.history.first_asked_at(step, made).max(made.saturating_sub(LONGEST_CALL)), made)))
        })
    }

    /// Each knock's letter, from the knock until the next run. The handler may give way or be dropped meanwhile.
    pub fn witnessed_knocks(&self, handler: Tag) -> Vec<(Tag, Span)> {
        let (calls, plan) = (Vec::from_iter(self.witnessed(handler)), self.history.plan);
        let knock = |index: usize| {
            let is_letter = |call: &&Call| matches!(call, Call::Write { .. } | Call::Call { .. });
            let call = calls[..index].iter().filter_map(|it| it.call.as_ref()).rfind(is_letter)?;
            let letter = self.steps_of(handler).find(|step| is_made_by(call, *step, plan.action(*step)))?;
            let at = true_time_of(calls[index].unix_ms);
            let later = calls[index + 1..].iter().map(|it| true_time_of(it.unix_ms)).filter(|next| *next >= at);
            // The next run may end before it makes any call.
            let counted = self.turns(handler).filter(|turn| *turn > at);
            Some((letter, (at, later.chain(counted).fold(at + LONGEST_CALL, Micros::min))))
        };
        (0..calls.len()).filter(|index| calls[*index].inquiry == Some(Inquiry::Knock)).filter_map(knock).collect()
    }

    /// When the handler first took the gate, if it had to stand in line for that. A call back does not.
    pub fn served_at(&self, handler: Tag) -> Option<Micros> {
        let plan = self.history.plan;
        let is_call_back = plan.ancestors(handler).any(|above| plan.steps[above].host == plan.steps[handler].host);
        let held = self.holds(handler).map(|(_, span)| span).filter(|(from, until)| from + SCRIPT_TICK < *until);
        held.map(|(from, _)| from).min().filter(|_| !is_call_back)
    }

    /// The sleeps that the object's last `_upgrade` had to wait for. Events stand behind it meanwhile.
    pub fn drains(&self, object: &Name) -> impl Iterator<Item = Span> {
        let calls = self.history.cluster.witnessed.values().flatten().filter(move |it| it.object == *object);
        let upgrades = calls.clone().filter(|it| number_in(&it.args, "to") > 0);
        let upgraded_at = upgrades.map(|it| true_time_of(it.unix_ms)).max().unwrap_or(0);
        calls.filter_map(move |it| {
            let (at, Some(Call::Sleep { ms, .. })) = (true_time_of(it.unix_ms), &it.call) else { return None };
            (at < upgraded_at).then(|| (at, upgraded_at.min(at + ms * MS * 102 / 100)))
        })
    }

    /// From each line in which the owner logs that the object's state is newer than its script, until a handler begins there.
    pub fn misfits(&self, object: &Name) -> impl Iterator<Item = Span> {
        let is_misfit = move |line: &&LogLine| line.object == *object && line.text.contains("is newer than script");
        self.history.cluster.logs.iter().filter(is_misfit).filter_map(|line| {
            let at = true_time_of(line.unix_ms);
            let begins = self.handlers_of(object).filter_map(|handler| self.began_at(handler));
            Some((at, begins.filter(|began| *began > at).min()?))
        })
    }

    /// When the handler ran, paused or held its object.
    pub fn activity(&self, handler: Tag) -> impl Iterator<Item = Span> {
        let turns = self.turns(handler).chain(self.undoings(handler)).map(|at| (at, at + SCRIPT_TICK));
        let knocks = self.knocks(handler).chain(self.witnessed_knocks(handler)).map(|(_, span)| span);
        turns.chain(self.pauses(handler)).chain(knocks).chain(self.holds(handler).map(|(_, span)| span))
    }
}
