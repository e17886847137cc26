//! Keeps a late frame's events behind those of them that its client has already sent again.
//!
//! Such an event only joins its resend, which may have come by another node, and stands in no lane. So the rest of its
//! avatar's events in that frame are turned away, and the client sends them in their turn.

use crate::request::Job;
use lanternfall_model::protocol::{Op, Relay};
use lanternfall_model::{MS, Map, Micros, Name};

/// A frame's events leave their gateway together.
const FRAME_SPAN: Micros = 250 * MS;

/// A gateway's session, an object and an avatar.
type PlaceInFrame = (u64, Name, Option<Name>);

/// When a frame's event last joined a try that came in no frame.
#[derive(Default)]
pub struct FrameCopies(Map<PlaceInFrame, Micros>);

fn place_of(job: &Job) -> Option<PlaceInFrame> {
    let Op::Event { avatar, .. } = &job.op else { return None };
    job.is_of_frame.then(|| (job.origin.session, job.object.clone(), avatar.clone()))
}

impl FrameCopies {
    /// A gateway's own second try joins one that has its place.
    pub fn note_joined(&mut self, job: &Job, relay: Relay) {
        self.0.extend(place_of(job).filter(|_| !matches!(relay, Relay::Second(_))).map(|place| (place, job.arrived)));
    }

    #[inline]
    pub fn would_pass(&self, job: &Job) -> bool {
        !self.0.is_empty()
            && place_of(job).and_then(|place| self.0.get(&place)).is_some_and(|at| job.arrived < at + FRAME_SPAN)
    }

    pub fn age(&mut self, now: Micros) {
        self.0.retain(|_, at| now < *at + FRAME_SPAN);
    }
}
