//! Keeps a late frame's events behind those of them that its client has already sent again.
//!
//! Such an event only joins its resend, which may have come by another node, and stands in no lane. So the rest of its
//! avatar's events in that frame are turned away, and the client sends them in their turn.
//!
//! A request does not name its frame. But a gateway numbers a frame's events in one unbroken *run*, however they are delayed,
//! and the next frame's positions take a number too.

use crate::request::Job;
use lanternfall_model::protocol::Op;
use lanternfall_model::{MS, Map, Micros, Name, Set, limits};

/// An object and an avatar.
type PlaceInFrame = (Name, Option<Name>);

/// One in which some event has joined a try that came in no frame.
#[derive(Default)]
struct Run {
    last_seq: u64,
    last_at: Micros,
    joined: Set<PlaceInFrame>,
}

/// By a gateway's session.
#[derive(Default)]
pub struct FrameCopies(Map<u64, Run>);

fn place_of(job: &Job) -> Option<PlaceInFrame> {
    let Op::Event { avatar, .. } = &job.op else { return None };
    job.is_of_frame.then(|| (job.object.clone(), avatar.clone()))
}

impl FrameCopies {
    /// For each new request.
    #[inline]
    pub fn note(&mut self, job: &Job) {
        let Some(run) = self.0.get_mut(&job.origin.session) else { return };
        if job.is_of_frame && job.origin.seq == run.last_seq + 1 {
            (run.last_seq, run.last_at) = (job.origin.seq, job.arrived);
        } else {
            self.0.remove(&job.origin.session);
        }
    }

    pub fn note_joined(&mut self, job: &Job) {
        let Some(place) = place_of(job) else { return };
        let run = self.0.entry(job.origin.session).or_default();
        (run.last_seq, run.last_at) = (job.origin.seq, job.arrived);
        run.joined.insert(place);
    }

    #[inline]
    pub fn would_pass(&self, job: &Job) -> bool {
        self.0.get(&job.origin.session).is_some_and(|run| place_of(job).is_some_and(|it| run.joined.contains(&it)))
    }

    pub fn age(&mut self, now: Micros) {
        self.0.retain(|_, run| now < run.last_at + u64::from(limits::TIMEOUT_MS) * MS);
    }
}
