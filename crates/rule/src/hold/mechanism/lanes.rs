//! Lanes: the orders that an avatar's events, an object's timers, and one sender's letters keep.

use super::handler::Request;
use super::{Mistake, Setting, World};
use crate::hold::ids::{self, Id};
use crate::hold::program::{Ask, REPLY};

impl World {
    /// The first request that must stand before this one may.
    pub(super) fn ahead_in_lane(&self, object: usize, id: Id, Setting { scenario, mistake }: Setting) -> Option<Id> {
        let owner = &self.owners[object];
        let is_open = |other: &Id| !owner.has_stood(*other);
        if !is_open(&id) {
            None
        } else if scenario.is_piped && id == ids::PIPED.1 {
            let leads =
                if scenario.has_no_avatar { self.has_first_asked(mistake) } else { mistake != Mistake::NoLanes };
            Some(ids::PIPED.0).filter(|first| is_open(first) && leads)
        } else if owner.timers.iter().any(|timer| timer.id == id && timer.which == REPLY) {
            // A reply falls due when its receipt comes, which may be before or after any timer.
            None
        } else if ids::is_timer(id) {
            let timers = owner.timers.iter().filter(|timer| timer.which != REPLY);
            let mut earlier = timers.map(|timer| timer.id).take_while(|other| *other != id);
            earlier.find(is_open).filter(|_| mistake != Mistake::TimersPassEachOther)
        } else {
            let earlier = self.saved(self.sender_of(id)?).outbox.iter().take_while(|letter| letter.id != id);
            let leaders = earlier.filter(|letter| letter.target() == object && self.leads(letter, id, mistake));
            leaders.map(|letter| letter.id).find(is_open)
        }
    }

    /// Whether a later letter or send between the same two objects must follow this one.
    fn leads(&self, earlier: &Request, later: Id, mistake: Mistake) -> bool {
        let owner = &self.owners[earlier.target()];
        let is_call_back = owner.gate.contains(&later) || owner.is_call_back(later, mistake);
        if ids::is_send(earlier.id) {
            // The send waits for the holder, which waits for the call back.
            let lets_by = (is_call_back && mistake != Mistake::CallBackWaitsForSends)
                || owner.restarts.contains(&earlier.id)
                || mistake == Mistake::LettersPassSends;
            return ids::is_send(later) || !lets_by;
        }
        match mistake {
            Mistake::DeclaredPassEachOther if earlier.is_declared => false,
            Mistake::CallBackPassesDeclared if earlier.is_declared => !is_call_back,
            Mistake::LateWriteLandsLast if is_call_back => false,
            _ => earlier.is_declared || matches!(earlier.ask, Ask::Write(..)),
        }
    }
}
