//! A game server's frames, and reads of the newest. Neither touches the ledger.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::regions::Sending;
use crate::request::{Caller, Job};
use lanternfall_model::messages::roster_id;
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::space::Frame;
use lanternfall_model::{Code, Error, Micros, Name, Principal, Role, SECOND};

/// For this long into a reign, a new request may carry a frame that the last owner has had, as when a proxy tries again.
const HANDOVER_SPAN: Micros = 2 * SECOND;

impl Owner {
    /// A frame's key says only when its game server sent it, on this shard's clock.
    #[inline(never)]
    pub(super) fn perform_on_frames(&mut self, job: Job, sent_ms: Option<u64>, cx: &mut Context) {
        let outcome = match &job.op {
            Op::Frame(frame) => self.take_frame(&job, frame, sent_ms, cx),
            _ => self.show_frame(&job.object, cx),
        };
        self.answer(job.origin, outcome, Some(0), cx);
    }

    fn take_frame(&mut self, job: &Job, frame: &Frame, sent_ms: Option<u64>, cx: &mut Context) -> Outcome {
        let may_be_resent = job.may_predate_reign || cx.link.now < self.books.serving_since + HANDOVER_SPAN;
        let sending = sent_ms.map(|at_ms| Sending::new(at_ms, self.books.now_ms));
        if sending.is_some_and(|sending| sending.age > HANDOVER_SPAN && sending.at_ms < self.books.clock_ms_since) {
            return Err(
                Code::Conflict.because(format!("frame {} is too late for this owner of {}", frame.number, job.object))
            );
        }
        let room = self.buffer_bytes(crate::owner::regions::MEMORY_PARTS);
        if let Some(arrived) = self.regions.take(&job.object, frame, sending, may_be_resent, room, &mut cx.link)? {
            self.queue_sweeps(&job.object, &arrived, cx.link.now);
        }
        Ok(Reply::Count(frame.positions.len() as u64))
    }

    /// Players choose their own names, and one who took a region's would show in its stream and listing to tokens without regions.
    pub(super) fn check_player_name(&self, job: &Job, now: Micros) -> Result<(), Error> {
        let (Caller::Client(Principal { role: Role::Login, .. }, _), name) = (&job.caller, &job.object) else {
            return Ok(());
        };
        if self.regions.newest(name, u32::MAX, now).is_ok() || self.books.objects.get(&roster_id(name)).is_some() {
            return Err(Code::Exists.because(format!("{name} is the name of a region")));
        }
        if self.books.attachments.count(name) > 0 {
            return Err(
                Code::Exists.because(format!("{name} already has attachments, which may be an earlier avatar's"))
            );
        }
        Ok(())
    }

    fn show_frame(&self, region: &Name, cx: &Context) -> Outcome {
        let (arrived, age_ms) = self.regions.newest(region, u32::MAX, cx.link.now)?;
        Ok(Reply::Frame { frame: Box::new(arrived.snapshot.frame.clone()), age_ms })
    }
}
