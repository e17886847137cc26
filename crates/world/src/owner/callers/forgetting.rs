//! Frees the outcomes that their senders have heard, and the sessions that have ended.

use crate::PeerMessage;
use crate::context::Context;
use crate::ledger::Effect;
use crate::owner::Owner;
use crate::sessions::{NEVER, Session};
use lanternfall_model::Slot;
use lanternfall_model::protocol::AlsoHeard;

/// Sessions expire in whole minutes, so one housekeeping forgets only this many steps' worth of their outcomes.
const STEPS_OF_EXPIRY: usize = 20;

/// Outcomes that take less than this part of a session's room are freed only in order, which costs no record.
pub const SHARE_KEPT: usize = 64;

impl Owner {
    /// Lets the backups, too, drop the outcomes that a session has heard.
    pub(in crate::owner) fn free_heard(&mut self, id: u64, cx: &Context) {
        let session = self.callers.sessions.by_id.get_mut(&id).expect("the batch opened it");
        session.unheard.shrink();
        session.answers.shrink_to_fit();
        let is_worth_logging = session.logged.is_some_and(|(heard, _)| heard <= session.has_logged_outcomes_up_to);
        if let Some(update) = is_worth_logging.then(|| session.update(id)).flatten() {
            self.record(update, cx);
        }
    }

    /// Frees the outcomes that were heard behind an open request, once they take a share of the session's room.
    #[inline]
    pub(in crate::owner) fn hear_also(&mut self, id: u64, heard: Option<Box<AlsoHeard>>, cx: &Context) {
        let Some(mut heard) = heard else { return };
        let (session, most) =
            (self.callers.sessions.by_id.get_mut(&id).expect("the batch opened it"), &self.books.capacities);
        let is_worth_it = session.unheard.len() > most.unheard_requests / SHARE_KEPT
            || session.unheard.outcome_bytes() > most.unheard_bytes / SHARE_KEPT;
        let is_news = session.also_heard.as_ref().is_none_or(|known| heard.says_more_than(known));
        if !is_worth_it || !is_news || !session.unheard.forget(|seq| heard.covers(seq)) {
            return;
        }
        session.also_heard = Some(heard.clone());
        session.settle(&mut self.callers.sessions.accounts);
        // There is room now for what was dropped.
        session.full_at = session.full_at.map(|_| 0);
        if session.expires_ms != NEVER {
            if session.logged.is_none() {
                return;
            }
            heard.except = session.unheard.iter().map(|taken| taken.seq).collect();
        }
        session.update(id).into_iter().for_each(|update| self.record(update, cx));
        self.record(Effect::AlsoHeard { session: id, heard }, cx);
    }

    /// A shard's last report of what it has heard may be lost with a frame, with either owner, or in a split.
    pub(in crate::owner) fn remind_senders(&mut self, cx: &mut Context) {
        for (id, session) in &mut self.callers.sessions.by_id {
            let keeps_any = session.unheard.len() > 0 || session.deferred.is_some();
            let is_quiet = !std::mem::take(&mut session.is_active) && keeps_any;
            if let Some((slot, _)) = session.sender.filter(|_| is_quiet) {
                let shard = cx.link.routes.map().shard_at(slot).id;
                cx.link.send_to_shard(shard, PeerMessage::Remind { slot, to: self.books.shard, session: *id });
                cx.link.probe(shard);
            }
        }
    }

    /// These slots will never send another letter in the session. Once none of its slots will, all has been heard.
    pub fn handle_retired(&mut self, id: u64, slots: (Slot, Slot), cx: &mut Context) {
        let Some(session) = self.callers.sessions.by_id.get_mut(&id) else { return };
        let Some((_, last)) = session.sender.filter(|(first, _)| (slots.0..=slots.1).contains(first)) else { return };
        if slots.1 >= last {
            session.hear(u64::MAX);
            return self.free_heard(id, cx);
        }
        let slot = slots.1 + 1;
        session.sender = Some((slot, last));
        let shard = cx.link.routes.map().shard_at(slot).id;
        cx.link.send_to_shard(shard, PeerMessage::Remind { slot, to: self.books.shard, session: id });
    }

    pub(in crate::owner) fn expire_sessions(&mut self, cx: &mut Context) {
        let (clock_ms, most, mut rows) = (self.books.now_ms, STEPS_OF_EXPIRY * self.books.capacities.due_per_step, 0);
        let is_next = |_: &u64, session: &mut Session| {
            let is_next = rows < most && session.expires_ms < clock_ms;
            rows += usize::from(is_next) * (1 + session.unheard.len());
            is_next
        };
        let expired: Vec<_> = self.callers.sessions.by_id.extract_if(is_next).collect();
        cx.rows_walked += rows as u64;
        for (id, mut session) in expired {
            session.account.iter_mut().for_each(|account| self.callers.sessions.accounts.settle(account, 0));
            if session.logged.is_some() {
                self.record(Effect::ForgetSession(id), cx);
            }
        }
    }
}
