//! A request that speaks for an avatar of another shard waits until that shard has said where the avatar is.
//!
//! Each avatar has a line of its own at each object. So its requests keep their order, and a failed shard holds up only its
//! own avatars.

use crate::owner::Owner;
use crate::owner::schedule::lines::Line;
use crate::owner::schedule::queue::Work;
use crate::request::{Caller, Job};

/// The gateway's session is shared by all its callers.
fn is_earlier_of_same_client(work: &Work, job: &Job) -> bool {
    let (Work::Request(other), Caller::Client(holder, _)) = (work, &job.caller) else { return false };
    matches!(&other.caller, Caller::Client(its, _) if its == holder)
        && other.client == job.client
        && other.number < job.number
}

impl Owner {
    /// The line in which the request must wait, if any. Its avatar is followed from now on.
    #[inline]
    pub(super) fn line_for_speaker(&mut self, job: &Job) -> Option<Line> {
        let is_checked = job.claim().is_some();
        if !is_checked && self.schedule.queues.lines.is_empty() {
            return None;
        }
        let (avatar, queues) = (job.named_avatar()?, &self.schedule.queues);
        if self.books.has_object_slot(avatar) {
            return None;
        }
        let (line, creator) = (Line::Speaker(job.object.clone(), avatar.clone()), queues.all.creator(queues.serving?));
        if !is_checked {
            return queues
                .parked(line.clone())
                .iter()
                .rev()
                .any(|it| is_earlier_of_same_client(it, job))
                .then_some(line);
        }
        let has_answer = self.callers.whereabouts.heard(avatar).is_some_and(|heard| heard.asked >= job.arrived);
        let followed = self.callers.whereabouts.follow(avatar, &job.origin, job.arrived);
        if has_answer {
            return None;
        }
        followed.lines.insert((job.object.clone(), creator.clone()));
        Some(line)
    }
}
