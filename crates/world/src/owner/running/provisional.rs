//! Lets a draft that must ask again make all its fresh reads in one round trip.
//!
//! A handler's own object must stay as it is from its first fresh read to its last. On a busy object that takes the gate, and
//! reads that went one after another would keep writes out for as many round trips.
//!
//! So such a run is given *provisional* views from the node's replicas at once, and fetches them meanwhile. It pauses only at
//! its last read, and goes on once every fetch has brought the same version. That version was there when the script got it, and
//! was still the newest after that. So it was the newest at that very moment, which is all that a fresh read promises.
//!
//! A run that has had a wrong view is undone. If it has the gate, it first lets the writes and the one-turn handlers go that
//! wait there. Objects that never stop changing are read one after another again, after a few tries.

use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::ledger::{Awaited, Wait};
use crate::owner::Owner;
use crate::owner::reading::reads::{ReadAttempt, Reader, part_of};
use crate::owner::running::handlers::Handler;
use crate::owner::running::recall::{Asked, Recall};
use crate::owner::running::turn::{Actions, Turn, TurnHost, Waiting};
use crate::replica::Need;
use lanternfall_script::{Answered, Call, Query, Ticket, TurnEnd};

/// A loop that reads until something changes must come to a pause.
const VIEWS_MAX: usize = 16;
/// An object's drafts read one after another once this many runs in a row have had a wrong view.
const WRONG_RUNS_MAX: u8 = 12;
/// So does one draft after this many runs, whatever luck the others have.
const OUTDATINGS_MAX: u32 = 16;
/// Even an old view shows a run which reads come next.
const AGE_MS_MAX: u32 = 10_000;

/// A turn has one from the first time that it asks a fresh read anew.
pub struct Provisional {
    /// This run's that are not confirmed yet.
    views: Vec<Unconfirmed>,
    /// The read with this ticket and all later ones are waited for.
    end: Ticket,
}

struct Unconfirmed {
    ticket: Ticket,
    /// Its place among the run's calls in `Recall`.
    at: usize,
    version: u64,
}

pub enum Confirmation {
    /// A view or the last read has yet to come.
    Pending,
    Right,
    Wrong,
    /// An owner is slow, and the next run must find out which.
    Overdue,
}

impl Default for Provisional {
    fn default() -> Provisional {
        Provisional { views: Vec::new(), end: Ticket::MAX }
    }
}

impl Provisional {
    /// For a run that has been undone.
    pub fn forget_views(&mut self) {
        self.views.clear();
    }
}

/// Versions only rise, so their sum stands for those of several views.
fn version_of(answer: &Answered) -> Option<u64> {
    match answer {
        Answered::View(view) => Some(view.version),
        Answered::Views(views) => Some(views.iter().fold(0, |sum, view| sum.wrapping_add(view.version))),
        Answered::Count { version, .. } | Answered::Items { version, .. } | Answered::Item { version, .. } => {
            Some(*version)
        }
        Answered::Value(_) | Answered::Drawn(_) | Answered::Near { .. } => None,
    }
}

/// A run counts only if its views were the newest when it got them.
fn clear_ages(answer: &mut Answered) {
    match answer {
        Answered::View(view) => view.age_ms = 0,
        Answered::Views(views) => views.iter_mut().for_each(|view| view.age_ms = 0),
        Answered::Count { age_ms, .. } | Answered::Items { age_ms, .. } | Answered::Item { age_ms, .. } => *age_ms = 0,
        Answered::Value(_) | Answered::Drawn(_) | Answered::Near { .. } => {}
    }
}

impl TurnHost<'_> {
    /// Answers a fresh read from the replicas, if this run may guess. The caller has begun the fetch, and passes its wait.
    pub(super) fn provisional_answer(&mut self, reader: Reader, (left_ms, on): (u32, &Awaited)) -> Option<Answered> {
        let Awaited::Read { query, max_age_ms: None, attempt } = on else { return None };
        let Provisional { views, end } = self.recall.provisional.as_deref()?;
        let may_guess = (reader.ticket < *end && views.len() < VIEWS_MAX && attempt.asked == self.cx.link.now)
            && (self.actions.waiting == Waiting::Pauses && !self.actions.has_branches && self.progress.waits.is_empty())
            && self.owner.running.handlers.scenes.wrong_runs(self.start.life) < WRONG_RUNS_MAX
            // Its own hold could keep a count waiting.
            && !self.recall.has_live_trade();
        if !may_guess || !self.has_replicas_for(query, reader) {
            return None;
        }
        let mut look = self.owner.new_read(self.cx).again();
        let mut answer = self.owner.read(query, Some(AGE_MS_MAX), &mut look, reader, self.needs, self.cx)?.ok()?;
        let version = version_of(&answer)?;
        clear_ages(&mut answer);
        let due_ms = self.owner.books.due_in(left_ms.into());
        let at = self.recall.note_open(Asked::open(reader.timeout_ms.into(), on.clone(), due_ms));
        self.recall.provisional.as_mut()?.views.push(Unconfirmed { ticket: reader.ticket, at, version });
        Some(answer)
    }

    fn has_replicas_for(&mut self, query: &Query, reader: Reader) -> bool {
        let need = Need {
            reader: Some((&reader.event.object, self.cx.link.now)),
            part: part_of(query),
            ..Need::of_state(Some(AGE_MS_MAX), 0, self.owner.books.since)
        };
        query.ids().iter().all(|id| {
            !self.owner.books.has_object_slot(id)
                && self.owner.look(id, need, reader.kind, &ReadAttempt::default(), &mut 0, self.cx).is_ok()
        })
    }
}

impl Recall {
    pub(super) fn stop_guessing(&mut self) {
        self.provisional.get_or_insert_default().end = 0;
    }
}

impl Turn {
    #[inline]
    pub(super) fn may_guess(&self) -> bool {
        self.recall.provisional.as_ref().is_some_and(|provisional| provisional.end > 0)
    }
}

impl Handler {
    fn unconfirmed(&self) -> &[Unconfirmed] {
        self.recall.provisional.as_ref().map_or(&[], |it| &it.views)
    }

    #[inline]
    pub(super) fn has_provisional_views(&self) -> bool {
        !self.unconfirmed().is_empty()
    }

    /// The fetches that will confirm this run's views.
    pub(super) fn provisional_reads(&self) -> impl Iterator<Item = &Asked> {
        self.unconfirmed().iter().map(|view| self.recall.asked_at(view.at))
    }

    /// Whether one of its counts waits for a transfer's verdict, and its next run may still guess. That wait takes several round
    /// trips, and the gate would keep others out for all of them.
    #[inline]
    pub(super) fn awaits_verdict_without_gate(&self) -> bool {
        let is_held = |on: &Awaited| matches!(on, Awaited::Read { attempt, .. } if attempt.is_held);
        self.may_guess()
            && (self.progress.waits.iter().any(|wait| is_held(&wait.on))
                || self.provisional_reads().any(|read| read.due_ms.is_some() && is_held(&read.on)))
    }

    /// Whether a run has come to anything but one more read, and has had no pause in which to confirm its views.
    #[inline]
    pub(super) fn has_outrun_its_views(&self, end: &TurnEnd, actions: &Actions) -> bool {
        let only_reads = || {
            matches!(end, TurnEnd::Paused { .. })
                && matches!(self.progress.waits[..], [Wait { on: Awaited::Read { .. }, .. }])
                && (!actions.has_branches && actions.stop.is_none())
                && !actions.calls.iter().any(|(_, call)| matches!(call, Call::Trade { .. }))
        };
        self.has_provisional_views() && !only_reads()
    }

    /// The next run waits for the last read that this one has guessed.
    pub(super) fn wait_for_last_view(&mut self) {
        let Some(ticket) = self.unconfirmed().last().map(|view| view.ticket) else { return };
        self.recall.provisional.as_mut().expect("just seen").end = ticket;
        self.recall.note_question(ticket);
    }

    /// Its turn's later runs wait for every read.
    /// A run has been outdated, or has had a wrong view. The next may take another path.
    pub(super) fn count_outdating(&mut self) {
        self.draft().outdatings += 1;
        if self.draft().outdatings >= OUTDATINGS_MAX {
            self.recall.stop_guessing();
        }
    }
}

impl Owner {
    /// For a paused draft that any of its fetches has woken.
    #[cold]
    pub(super) fn confirm_views(&mut self, handler: &mut Handler, cx: &mut Context) -> Confirmation {
        let session = handler.client_session();
        let is_missing = |wait: &Wait| matches!(&wait.on, Awaited::Read { attempt, .. } if attempt.missing > 0);
        let lacks_last = handler.progress.waits.iter().any(is_missing);
        let turn = &mut handler.turn;
        let mut provisional = turn.recall.provisional.take().expect("it has such views");
        let (mut is_pending, mut is_wrong) = (false, false);
        for view in &provisional.views {
            let Asked { on: Awaited::Read { query, attempt, .. }, due_ms, .. } = turn.recall.asked_at_mut(view.at)
            else {
                unreachable!("it was noted as a read")
            };
            let timeout_ms = due_ms.map_or(0, |due_ms| due_ms.saturating_sub(self.books.now_ms)) as u32;
            let (event, kind, rests_on, ticket) = (&turn.start.event, turn.start.kind, &turn.rests_on, view.ticket);
            let reader =
                Reader { event, handler: turn.id, ticket, kind, timeout_ms, session, has_let_go: false, rests_on };
            match self.read(query, None, attempt, reader, &mut turn.needs, cx) {
                Some(answer) => {
                    *due_ms = None;
                    query.ids().iter().for_each(|id| self.note_answer_from(id, cx));
                    is_wrong |= answer.ok().as_ref().and_then(version_of) != Some(view.version);
                }
                None => is_pending = true,
            }
        }
        let confirmation = match (is_pending, is_wrong) {
            _ if provisional.end == 0 => Confirmation::Overdue,
            (true, _) => Confirmation::Pending,
            (false, false) if lacks_last => Confirmation::Pending,
            (false, true) => {
                cx.link.witness.note_path(FastPath::WrongView);
                self.running.handlers.scenes.note_views(turn.start.life, false);
                let may_go_on = self.running.handlers.scenes.wrong_runs(turn.start.life) < WRONG_RUNS_MAX;
                provisional.end = if may_go_on { Ticket::MAX } else { 0 };
                Confirmation::Wrong
            }
            (false, false) => {
                cx.link.witness.note_path(FastPath::ConfirmedViews);
                self.running.handlers.scenes.note_views(turn.start.life, true);
                provisional.forget_views();
                Confirmation::Right
            }
        };
        turn.recall.provisional = Some(provisional);
        confirmation
    }

    /// For a draft that stays paused.
    #[inline]
    pub(super) fn let_go_for_verdict(&mut self, handler: &mut Handler) {
        if handler.awaits_verdict_without_gate() {
            handler.draft().awaits_verdict = true;
            self.let_go_if_alone(handler);
        }
    }

    /// Has a draft look at its provisional views, if this is the ticket of one.
    pub(super) fn wake_for_view(&mut self, id: u64, ticket: Ticket) {
        let handler = &self.running.handlers.by_id[&id];
        if handler.is_paused() && handler.unconfirmed().iter().any(|view| view.ticket == ticket) {
            self.wake(id, handler.progress.waits[0].ticket);
        }
    }

    /// One of a paused draft's deadlines has passed. It guesses no more, and runs again if it has provisional views.
    pub(super) fn give_up_views(&mut self, handler: &mut Handler) {
        if handler.may_guess() {
            handler.recall.stop_guessing();
        }
        if handler.has_provisional_views() {
            self.wake_all(handler);
        }
    }
}
