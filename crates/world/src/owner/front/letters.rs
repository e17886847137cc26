//! Each letter from another shard starts once, and in its sender's order. One that finds no room is deferred, and never refused.

use crate::context::Context;
use crate::ledger::Origin;
use crate::owner::Owner;
use crate::owner::books::outputs::Answer;
use crate::owner::schedule::queue::Room;
use crate::request::{Caller, new_job};
use crate::sessions::deferred::Lack;
use crate::sessions::{Address, Admission, NEVER};
use crate::{Letter, Letters, PeerMessage};
use lanternfall_model::protocol::{Key, Relay};
use lanternfall_model::{NodeId, Slot};
use std::sync::Arc;

impl Owner {
    /// Takes a batch whose sender agrees on where this shard ends.
    pub fn handle_letters(&mut self, from: NodeId, batch: Letters, cx: &mut Context) {
        let id = batch.session;
        let sender = self.callers.sessions.by_id.entry(id).or_default().sender.get_or_insert(batch.from_slots);
        *sender = (sender.0.max(batch.from_slots.0), sender.1.min(batch.from_slots.1));
        let (shard, to, round) = (batch.from, self.books.shard, batch.round);
        let gap = PeerMessage::LetterGap { shard, to, session: id, round };
        if !self.open_batch(id, Address::Shard(from, batch.from), batch.heard, NEVER, batch.after) {
            return cx.link.send(from, gap);
        }
        self.hear_also(id, batch.also_heard, cx);
        if batch.letters.is_empty() {
            self.free_heard(id, cx);
        }
        self.callers.shortcuts.take(id, batch.shortcuts, cx.link.now);
        let window_end = batch.letters.last().map(|(seq, _)| *seq).filter(|_| batch.fills_window);
        let session = self.callers.sessions.by_id.get_mut(&id).expect("the batch opened it");
        let (deferred_before, mut has_deferred) = (session.deferred_letters(), false);
        let named = batch.letters.len() + batch.retry.as_ref().map_or(0, |retry| retry.ended.len());
        batch.retry.iter().flat_map(|retry| &retry.ended).for_each(|seq| session.end_deferral(*seq));
        for (seq, letter) in batch.letters {
            // Its handler has had an effect, so a letter is not refused. It stays in its outbox until there is room.
            let room = self.room_for_letter((id, seq), &letter, cx);
            // A call that is only behind its object's sends is deferred once, and then taken with them.
            let waits_long = room == Room::Crowded || (room != Room::Free && batch.retry.is_some());
            if waits_long && letter.waiter.is_some() {
                cx.link.send(from, PeerMessage::LetterWaits { shard, to, session: id, letter: seq });
            }
            if self.must_letter_wait((id, seq), &letter) {
                return cx.link.send(from, gap);
            }
            if let Room::Full(_) = room
                && let session = &self.callers.sessions.by_id[&id]
                && session.deferred.as_ref().is_none_or(|deferred| !deferred.has(seq))
            {
                // With no row to keep its place, no later letter may pass it.
                if !self.has_memory_to_defer(session.deferred_letters()) {
                    return cx.link.send(from, gap);
                }
                self.memory.budget.count_deferred();
            }
            let session = self.callers.sessions.by_id.get_mut(&id).expect("the batch opened it");
            if let Room::Full(lack) = room {
                let sends_max = self.books.capacities.letter_window / 2;
                session.deferred.get_or_insert_default().insert(seq, &letter, lack, sends_max);
                (session.admitted, has_deferred) = (session.admitted.max(seq), true);
            } else {
                session.end_deferral(seq);
                self.take_letter((id, seq), letter, cx);
            }
        }
        if let Some(up_to) = window_end {
            cx.link.send(from, PeerMessage::LettersTaken { shard, to, session: id, up_to });
        }
        if batch.retry.is_some() {
            let session = self.callers.sessions.by_id.get_mut(&id).expect("the batch opened it");
            let Some(deferred) = session.deferred.as_mut().filter(|deferred| deferred.len() > 0) else { return };
            let has_room = 2 * deferred_before.saturating_sub(deferred.len()) >= named;
            let letters = deferred.next_wanted(self.books.capacities.letter_window.div_ceil(4));
            cx.link.send(from, PeerMessage::LettersWanted { shard, to, session: id, letters, has_room });
        } else if has_deferred {
            // Most batches are far smaller than the list, so that waits for the sender to ask.
            let letters = Vec::new();
            cx.link.send(from, PeerMessage::LettersWanted { shard, to, session: id, letters, has_room: false });
        }
    }

    #[inline]
    fn room_for_letter(&mut self, (id, seq): (u64, u64), letter: &Letter, cx: &Context) -> Room {
        let (creator, callers, sessions) =
            (&letter.sender.creator, letter.sender.callers.as_deref(), &self.callers.sessions);
        // A copy of one that has been taken needs no room.
        if sessions.by_id.get(&letter.session).is_some_and(|own| own.unheard.position(seq).is_ok()) {
            return Room::Free;
        }
        let mut is_awaited = letter.waiter.is_some();
        if let Some(deferred) = &sessions.by_id[&id].deferred {
            let is_call_back =
                self.is_awaited_by_holder(&letter.to, callers) || self.calls_start_back(&letter.to, callers);
            if let Some(lack) = deferred.lack_ahead(seq, letter, is_awaited && is_call_back) {
                return Room::Full(lack);
            }
            is_awaited |= deferred.is_awaited(seq);
            let lack = Lack::Room(self.queue_of(&letter.to));
            if !is_awaited && deferred.has_older_send(seq, lack) {
                return Room::Full(lack);
            }
        }
        if let Some(shard) = self.full_way_on(letter, &cx.link) {
            return Room::Full(Lack::Outbox(shard));
        }
        let fits = self.has_room_if_returned(letter)
            && (letter.sender.is_exempt || self.charge_bulk(Some(creator), &letter.to, &letter.op).is_ok());
        if !fits {
            return Room::Full(Lack::Memory);
        }
        if self.check_room_for(&letter.to, Some(creator), cx.link.now).is_ok() {
            return Room::Free;
        }
        if !is_awaited {
            return Room::Full(Lack::Room(self.queue_of(&letter.to)));
        }
        // Those who fill the receiver's room may be waiting for the handler that waits for this call.
        if self.is_call_back(&letter.to, callers) {
            return Room::Free;
        }
        self.room_in_share(&letter.to, creator, cx.link.now)
    }

    fn must_letter_wait(&self, (id, seq): (u64, u64), letter: &Letter) -> bool {
        // A known key's outcome is logged again, and refusing that would deny what was done.
        // Letters from before a split report nothing as heard, so waiting would make no room for them.
        (letter.key.is_some() && self.books.is_log_full())
            || (letter.session == id && self.callers.sessions.is_clogged(id, seq, self.books.capacities.unheard_bytes))
    }

    #[inline]
    fn take_letter(&mut self, (id, seq): (u64, u64), letter: Arc<Letter>, cx: &mut Context) {
        let origin = if letter.session == id { self.admit_letter(id, seq) } else { self.admit_old(id, seq, &letter) };
        let Some(origin) = origin else { return };
        let letter = Arc::unwrap_or_clone(letter);
        let caller = Caller::Script { sender: Box::new(letter.sender), is_send: letter.waiter.is_none() };
        let job = new_job(origin, letter.to, letter.op, caller);
        self.begin(job, letter.key.map(|key| Key::Caller(key.into())), (false, Relay::None), cx);
    }

    /// A letter from before a split takes its place in the order of its channel's session, `id`. Its outcome stays in its
    /// own, which the other half shares, and in which nothing is therefore heard or in order any more.
    #[cold]
    fn admit_old(&mut self, id: u64, seq: u64, letter: &Letter) -> Option<Origin> {
        let channel = self.callers.sessions.by_id.get_mut(&id).expect("the batch opened it");
        channel.admitted = channel.admitted.max(seq);
        if channel.has_heard(seq) {
            return None;
        }
        let address = channel.address;
        let old = self.callers.sessions.by_id.entry(letter.session).or_default();
        old.sender.get_or_insert((0, Slot::MAX));
        if let Some(outcome) = old.unheard.position(seq).ok().and_then(|at| old.unheard[at].outcome().cloned()) {
            self.books.answer_after(u64::MAX, Answer { session: id, seq, outcome });
            return None;
        }
        self.open_batch(letter.session, address, 0, NEVER, 0);
        let origin = self.admit_letter(letter.session, seq);
        let old = self.callers.sessions.by_id.get_mut(&letter.session).expect("just opened");
        old.admitted = 0;
        if old.unheard.position(seq).is_ok() {
            self.callers.sessions.channels_of_old.insert((letter.session, seq), id);
        }
        origin
    }

    #[inline]
    fn admit_letter(&mut self, id: u64, seq: u64) -> Option<Origin> {
        match self.callers.sessions.by_id.get_mut(&id).expect("the batch opened it").admit(seq, None, false) {
            Admission::New(place) => Some(Origin { session: id, seq, key: None, place }),
            known => {
                self.answer_resend(id, seq, known);
                None
            }
        }
    }
}
