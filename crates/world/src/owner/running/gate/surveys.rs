//! A handler can keep a reach only if all its callees are brief, and only their owners know which those are.
//!
//! So before its first turn stands, a draft *surveys* them: it asks about all side by side, and waits in the line meanwhile.
//! That costs a round trip, so a handler whose object no one else is using just holds it. So does one whose answers are
//! overdue, since a branch that never runs must not wait for a failed server.

use super::key;
use super::questions::send_question;
use super::ranks::OVERDUE_MS;
use super::want::Need;
use crate::Topic;
use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use lanternfall_model::{Map, Name};

/// Each run of a turn may have other callees. Past this many surveys, the handler holds.
const ROUNDS: u8 = 2;

#[derive(Default)]
pub struct Survey {
    /// Whether each object's handler is brief, once its owner has said.
    answers: Map<(Name, Name), Option<bool>>,
    open: usize,
    overdue_at_ms: u64,
    rounds: u8,
}

/// What is known of a turn's callees.
pub enum Callees {
    AreBrief,
    MayBeDeep,
    AreAsked,
}

impl Handler {
    fn survey(&self) -> Option<&Survey> {
        self.draft.as_ref()?.seat.survey.as_deref()
    }

    /// When it gives up on the answers that it waits for.
    pub(super) fn survey_overdue_at_ms(&self) -> Option<u64> {
        self.survey().filter(|survey| survey.open > 0).map(|survey| survey.overdue_at_ms)
    }

    /// For a draft that is about to wait. Others' answers would grow old meanwhile, and it would then stop the line to ask.
    pub(super) fn remember_brief(&mut self, callees: impl IntoIterator<Item = (Name, Name)>) {
        for callee in callees {
            self.draft().seat.survey.get_or_insert_default().answers.entry(callee).or_insert(Some(true));
        }
    }

    pub(super) fn surveyed(&self, callee: &(Name, Name)) -> Option<bool> {
        *self.survey()?.answers.get(callee)?
    }
}

impl Owner {
    /// Asks about those of the callees that are not known, if that is worth a round trip.
    pub(super) fn survey(&mut self, handler: &mut Handler, callees: &[(Name, Name)], cx: &mut Context) -> Callees {
        let (mut unknown, mut brief) = (Vec::new(), Vec::new());
        for callee in callees {
            match self.is_brief(handler, callee) {
                Some(true) => brief.push(callee),
                Some(false) => return Callees::MayBeDeep,
                None => unknown.push(callee.clone()),
            }
        }
        if unknown.is_empty() {
            return Callees::AreBrief;
        }
        if handler.survey_overdue_at_ms().is_some() {
            return Callees::AreAsked;
        }
        let has_rivals = self.gates().of(&handler.start).is_some()
            || self.running.handlers.scenes.handlers(handler.start.life, 0).any(|id| id != handler.id);
        let may_ask = has_rivals && !handler.has_gate() && handler.survey().is_none_or(|it| it.rounds < ROUNDS);
        if !may_ask || unknown.iter().any(|(id, _)| self.recheck_overdue_shard(handler, id, cx)) {
            return Callees::MayBeDeep;
        }
        cx.link.witness.note_path(FastPath::Survey);
        for (id, name) in &unknown {
            send_question(handler, &(id.clone(), Topic::Leaf(name.clone())), cx);
        }
        handler.remember_brief(brief.into_iter().cloned());
        let survey = handler.draft().seat.survey.get_or_insert_default();
        survey.answers.extend(unknown.into_iter().map(|callee| (callee, None)));
        survey.open = survey.answers.values().filter(|answer| answer.is_none()).count();
        survey.overdue_at_ms = self.books.now_ms + OVERDUE_MS;
        survey.rounds += 1;
        Callees::AreAsked
    }

    /// If the owner cannot say yet, the next survey asks again.
    pub(super) fn note_survey_answer(&mut self, id: u64, callee: (Name, Name), is_brief: Option<bool>) {
        let draft = self.running.handlers.by_id.get_mut(&id).and_then(|handler| handler.draft.as_mut());
        let Some(survey) = draft.and_then(|draft| draft.seat.survey.as_mut()) else { return };
        let Some(answer @ None) = survey.answers.get_mut(&callee) else { return };
        *answer = is_brief;
        if is_brief.is_none() {
            survey.answers.remove(&callee);
        }
        survey.open -= 1;
        self.go_on_if_answered(id);
    }

    /// A draft that asks for a reach runs again once its survey and its knock have been answered. A run before its client's
    /// earlier events have gone would only be undone.
    pub(super) fn go_on_if_answered(&mut self, id: u64) {
        let handler = &self.running.handlers.by_id[&id];
        // One that will hold needs no answer to its knock, since it must knock anew.
        let will_hold = || handler.survey().is_some_and(|it| it.answers.values().any(|answer| *answer == Some(false)));
        if handler.is_asking() || (handler.open_knock().is_some() && !will_hold()) {
            return;
        }
        let (key, place) = (key(&handler.start), handler.place());
        let line = self.gates_mut().by_object.get_mut(&key).map(|gate| &mut gate.line);
        if let Some(line) = line.filter(|line| matches!(line.need_at(place), Some(Need::Answer))) {
            line.change_need(place, Need::Order);
            self.test_again(key, place);
        }
    }

    /// Takes each callee that is still unknown for deep, and says whether there was any.
    pub(super) fn give_up_survey(&mut self, handler: &mut Handler, cx: &Context) -> bool {
        let survey = handler.draft().seat.survey.as_mut();
        let Some(survey) = survey.filter(|it| it.open > 0 && it.overdue_at_ms <= self.books.now_ms) else {
            return false;
        };
        for ((id, _), answer) in survey.answers.iter_mut().filter(|(_, answer)| answer.is_none()) {
            *answer = Some(false);
            self.note_overdue_shard(id, cx);
        }
        survey.open = 0;
        true
    }
}
