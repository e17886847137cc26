//! Keeps a *patient* write or call that finds no room, since a refusal would end its handler half-way.
//!
//! The letter has done nothing. It goes back to its place in its sender's lane, which is barred for a pause, and then the whole lane
//! tries again. So no later letter passes it. A callee starts anew each time, with the same random numbers.
//!
//! It may be in the way of the letter that would make room. So once it has kept others waiting for ten minutes it is refused
//! after all, and `running::refusals` takes over.

use crate::Patience;
use crate::context::Context;
use crate::ledger::Origin;
use crate::owner::Owner;
use crate::owner::memory::shortage::PATIENCE_MS;
use crate::owner::schedule::lanes::Source;
use crate::request::{Caller, Job};
use lanternfall_model::{Cause, Error, MS, Micros, Name, SECOND, wire};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const FIRST_PAUSE: Micros = 80 * MS;
const LONGEST_PAUSE: Micros = 5 * SECOND;

/// A write or call, as either its request or its handler has it.
pub struct Asked<'a> {
    pub origin: &'a Origin,
    pub object: &'a Name,
    pub from: &'a Name,
    pub arrived: Micros,
    pub patience: Patience,
    pub has_drawn: bool,
}

impl Owner {
    /// Whether a letter sits this error out.
    pub(in crate::owner) fn is_waited_out(&self, letter: Asked, error: &Error, now: Micros) -> bool {
        let Asked { origin, object, from: sender, arrived, patience, has_drawn } = letter;
        if patience == Patience::Never || (patience == Patience::IfDrawn && !has_drawn) {
            return false;
        }
        let session = self.callers.sessions.by_id.get(&origin.session);
        let lane = self.schedule.lanes.id(object, Source::Object(sender));
        matches!(error.cause(), Cause::NoRoom(_))
            && !error.had_effect
            && session.is_some_and(|it| it.unheard.position(origin.seq).is_ok())
            && self.books.objects.get(object).is_some()
            && (now < arrived + PATIENCE_MS * MS || !self.schedule.lanes.has_had_crowd(lane))
    }

    /// Gives the request back, unless it is to wait.
    pub(in crate::owner) fn unless_kept(&mut self, job: Job, error: &Error, cx: &Context) -> Option<Job> {
        if let Caller::Script { sender, .. } = &job.caller
            && let letter = (Asked {
                origin: &job.origin,
                object: &job.object,
                from: &sender.object,
                arrived: job.arrived,
                patience: sender.patience,
                has_drawn: job.has_drawn,
            })
            && self.is_waited_out(letter, error, cx.link.now)
        {
            self.keep_letter(job, cx.link.now);
            return None;
        }
        Some(job)
    }

    pub(in crate::owner) fn keep_letter(&mut self, job: Job, now: Micros) {
        let pause = (now.saturating_sub(job.arrived) / 8).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        self.park_for_room(job, now + pause);
        self.memory.waiting.has_urgent_word = true;
    }

    /// That of every run of a patient call. A second draw could be a better one.
    pub(in crate::owner) fn seed_of_call(&mut self, origin: &Origin, cx: &mut Context) -> u64 {
        let secret = *self.callers.secret_of_draws.get_or_insert_with(|| cx.link.random.u64(..));
        xxh3_64_with_seed(&wire::encode(&(origin.session, origin.seq)), secret)
    }
}
