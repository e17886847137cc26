//! A reply runs once, after its send's handler has ended or its time is up, unless it has been cancelled.

use super::{CHANGED, Moment, Spec, TIMERS};
use crate::hold::ids::{self, Id};
use crate::hold::program::{REPLY, TIMEOUT};

#[derive(Clone, Copy, Hash)]
pub struct Awaited {
    pub send: Id,
    pub target: usize,
    pub program: usize,
    /// With its moment.
    pub answer: Option<(i8, Moment)>,
    pub sent_at: Moment,
    /// The target's, if the send's handler has run.
    pub version: u8,
}

impl Spec {
    pub(super) fn answer_send(&mut self, send: Id, answer: i8, version: u8) {
        let now = self.now();
        let mut replies = self.objects.iter_mut().flat_map(|object| &mut object.replies);
        if let Some(reply) = replies.find(|reply| reply.send == send) {
            *reply = Awaited { answer: Some((answer, now)), version, ..*reply };
        }
    }

    pub(super) fn run_replies(&self, object: usize, next: &mut Vec<Spec>) {
        let replies = self.objects[object].replies.iter().copied().enumerate().filter(|_| self.is_idle(object));
        // The time may have been up before the answer came.
        let too_late = replies.clone().map(|(place, reply)| (place, Awaited { answer: None, version: 0, ..reply }));
        for (place, reply) in replies.filter(|(_, reply)| reply.answer.is_some()).chain(too_late) {
            let Some(timeouts_left) = self.timeouts_left.checked_sub(reply.answer.is_none().into()) else { continue };
            let mut spec = Spec { timeouts_left, ..self.clone() };
            let own = &mut spec.objects[object];
            own.replies.remove(place);
            own.firings += 1;
            own.seen[reply.target] = own.seen[reply.target].max(reply.version);
            let id = ids::of_timer(object, own.firings);
            let (answer, since) = reply.answer.unwrap_or((TIMEOUT, reply.sent_at));
            let at = spec.begin(id, object, reply.program, since);
            spec.enter(at);
            spec.note_own(at, TIMERS + REPLY, CHANGED);
            spec.handlers[at].see(answer, since);
            next.push(spec);
        }
    }
}
