//! Lets a stalled start go on whose write has lost a race for its `if_version`.
//!
//! Its next try reads the target afresh, and is replayed on that view. If the engine finds that this changes nothing but the
//! write and some of its own fields, those are amended, in the log entry that has the new write. Otherwise it stays stalled.

use crate::context::Context;
use crate::ledger::{Awaited, Delta, Effect, Wait};
use crate::owner::Owner;
use crate::owner::reading::reads::{ReadAttempt, Reader};
use crate::owner::running::blocked::Blocked;
use crate::owner::running::durable::Logged;
use crate::owner::running::handlers::{Frame, Handler};
use crate::owner::running::stalls::Renewal;
use crate::owner::running::turn::Turn;
use lanternfall_model::{Code, Error, Name, Packed, limits};
use lanternfall_script::{Amendment, Answer, Answered, Query, Ticket};

impl Owner {
    /// A retried start has been replayed. Says whether it must first wait for a view, or be replayed once more.
    pub(super) fn revise_lost_write(&mut self, handler: &mut Handler, cx: &mut Context) -> bool {
        let (
            [Wait { ticket, on: Awaited::Turn(Err(Error { code: Code::Conflict, .. })), letter: None, .. }],
            Frame::Suspended(frame),
        ) = (&handler.turn.progress.waits[..], &mut handler.frame)
        else {
            return false;
        };
        let ticket = *ticket;
        let Some(target) = frame.target_to_read_anew(ticket).filter(|_| handler.turn.start.is_init).cloned() else {
            return false;
        };
        let mut attempt = match handler.renewal.take().map(|renewal| *renewal) {
            None => self.new_read(cx),
            Some(Renewal::Reading(attempt)) => attempt.again(),
            Some(Renewal::Revising(_)) => {
                match frame.take_revised().filter(|(_, amendments)| self.amend(handler, amendments, cx)) {
                    Some((notes, _)) => {
                        handler.notes = notes;
                        handler.logged = Logged::UpTo(0);
                    }
                    None => self.replay_as(handler, Renewal::Declined, cx),
                }
                return handler.renewal.is_some();
            }
            Some(_) => return false,
        };
        let answer = self.read_target(handler, (ticket, target), &mut attempt, cx);
        if answer.is_none() && !self.has_tried_for(handler, limits::DEFAULT_TIMEOUT_MS.into()) {
            handler.renewal = Some(Box::new(Renewal::Reading(attempt)));
            handler.blocked = Blocked::Stalled;
            self.back_off(handler, cx);
            return true;
        }
        handler.blocked = Blocked::Answer;
        handler.tries = None;
        handler.patience_ends_ms = None;
        let (Some(Ok(Answered::View(view))), Frame::Suspended(frame)) = (answer, &handler.frame) else { return false };
        let Some(revision) = frame.revision(&handler.notes, ticket, &view) else { return false };
        self.replay_as(handler, Renewal::Revising(revision), cx);
        true
    }

    fn read_target(
        &mut self,
        handler: &mut Turn,
        (ticket, target): (Ticket, Name),
        attempt: &mut ReadAttempt,
        cx: &mut Context,
    ) -> Option<Answer> {
        let reader = Reader {
            event: &handler.start.event,
            handler: handler.id,
            ticket,
            kind: handler.start.kind,
            timeout_ms: limits::DEFAULT_TIMEOUT_MS,
            session: None,
            has_let_go: false,
            rests_on: &handler.rests_on,
        };
        self.read(&Query::State(target), None, attempt, reader, &mut handler.needs, cx)
    }

    /// Says whether it has. A field that a plain write has changed since must keep that change.
    fn amend(&mut self, handler: &Handler, amendments: &[Amendment], cx: &Context) -> bool {
        let (id, old) = (&handler.start.event.object, self.object_of(handler).expect("it must go on").state.clone());
        let patch = Packed::map(amendments.iter().map(|it| (it.field.as_str(), it.revised.clone())));
        let state = old.patched(&patch);
        let may_amend = amendments.iter().all(|it| old.field(it.field.as_bytes()) == it.saved.bytes())
            && self.check_state(id, handler.start.kind, old.bytes().len(), &state).is_ok();
        if may_amend && !amendments.is_empty() {
            self.record(Effect::State { id: id.clone(), change: Delta::between(&old, state, &patch) }, cx);
            self.note_patch(handler.start.life, &patch, Some(handler));
        }
        may_amend
    }
}
