//! Admission: each request of a client or of another shard starts once, and in its sender's order.
//!
//! A request that changes something logs its outcome in the same entry. One that changes nothing logs nothing: its
//! outcome is kept in memory, and since a client's batch names the reign, no other owner will take a late copy of it.
//! But a client that missed the answer resends the request to the next owner. So the outcome is logged after all if
//! the session goes on to change or read the same object: otherwise the request would run again, after that later one.
//!
//! An overloaded shard cannot afford that for each refusal. It *sheds* plain events and writes, and remembers only the
//! last one's number, which is logged before the session's next change. Up to that number, such a request that has no
//! record has had no effect, and any owner refuses it.

use super::Owner;
use super::accounts::{Account, Accounts};
use super::gate::{Gated, STEP_BYTES};
use super::queue::{Caller, Job};
use crate::context::{Context, FRAME_BYTES};
use crate::ledger::{Effect, Ledger, Origin, outcome_bytes};
use crate::{ClientId, Letters, PeerMessage};
use lanternfall_model::protocol::{Batch, Key, Op, Outcome, Reply, Request, ToClient};
use lanternfall_model::{Code, Error, Map, Name, NodeId, Principal, Role, ShardId, Slot, limits};
use std::collections::{VecDeque, hash_map::Entry};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const NEVER: u64 = u64::MAX;
const OUTCOMES_PER_UPDATE: u32 = 32;
/// The memory that one client may pin in a shard by not reporting what it has heard.
const UNHEARD_BYTES: usize = 64 << 20;
/// Set in a client's session id and clear in that of letters, which anyone can work out and so could aim at.
const CLIENT_BIT: u64 = 1 << 63;

#[derive(Clone, Copy, Default)]
enum Address {
    #[default]
    Unknown,
    Client(ClientId),
    Shard(NodeId, ShardId),
}

/// A request that its sender has not reported as heard.
#[derive(Default)]
struct Taken {
    seq: u64,
    /// `None` while it runs.
    outcome: Option<Outcome>,
    is_unlogged: bool,
    /// A later request to its object was logged first, so its outcome must be too.
    is_overtaken: bool,
    /// A read behind such requests, which must not run again once it has been answered.
    is_read_behind: bool,
    /// A hash of its object's id, and the session's request to that object before it.
    object: u64,
    earlier: Mark,
}

/// A request's number, or 0 for none, and where it is likely to be among all that its session has taken.
#[derive(Clone, Copy, Default)]
struct Mark {
    seq: u64,
    place: usize,
}

#[derive(Default)]
struct Session {
    address: Address,
    heard: u64,
    expires_ms: u64,
    /// What the log has of those two, if it knows the session.
    logged: Option<(u64, u64)>,
    logged_since_update: u32,
    has_logged_outcomes_up_to: u64,
    /// The last request that this reign has taken in order.
    admitted: u64,
    /// The last request that was shed, and whether the log has yet to hear of that.
    shed_up_to: u64,
    is_shed_unlogged: bool,
    /// In order of number.
    outcomes: VecDeque<Taken>,
    /// The last of those for each object.
    latest: Map<u64, Mark>,
    /// How many have left the front of `outcomes`.
    freed: usize,
    outcome_bytes: usize,
    /// These wait only for the lease.
    answers: VecDeque<(u64, Outcome)>,
    /// For a creator's client.
    account: Option<Box<Account>>,
    /// For letters: the slots that may still send some, and whether any have come since the last housekeeping.
    sender: Option<(Slot, Slot)>,
    is_active: bool,
}

#[derive(Default)]
pub struct Sessions {
    by_id: Map<u64, Session>,
    answering: VecDeque<u64>,
    pub accounts: Accounts,
}

impl Session {
    #[inline]
    fn position(&self, seq: u64) -> Result<usize, usize> {
        match self.outcomes.back() {
            Some(last) if last.seq >= seq => self.outcomes.binary_search_by_key(&seq, |taken| taken.seq),
            _ => Err(self.outcomes.len()),
        }
    }

    #[inline]
    fn find(&self, Mark { seq, place }: Mark) -> Option<usize> {
        let likely = place.wrapping_sub(self.freed);
        match self.outcomes.get(likely) {
            Some(taken) if taken.seq == seq => Some(likely),
            _ if seq < self.heard => None,
            _ => self.position(seq).ok(),
        }
    }

    #[inline]
    fn add_answer(&mut self, id: u64, seq: u64, outcome: Outcome, answering: &mut VecDeque<u64>) {
        if self.answers.is_empty() {
            answering.push_back(id);
            self.answers.reserve(self.outcomes.len().min(256));
        }
        self.answers.push_back((seq, outcome));
    }

    /// Brings its creator's account up to date.
    #[inline]
    fn settle(&mut self, accounts: &mut Accounts) {
        if let Some(account) = &mut self.account {
            accounts.settle(account, 4_096 + 128 * (self.outcomes.len() + self.answers.len()) + self.outcome_bytes);
        }
    }

    fn hear(&mut self, heard: u64) {
        self.heard = self.heard.max(heard);
        while let Some(Taken { seq, outcome, object, .. }) = self.outcomes.pop_front_if(|it| it.seq < self.heard) {
            if let Entry::Occupied(latest) = self.latest.entry(object)
                && latest.get().seq == seq
            {
                latest.remove();
            }
            self.freed += 1;
            self.outcome_bytes -= outcome.as_ref().map_or(0, outcome_bytes);
        }
    }

    /// The unlogged outcomes of the earlier requests to the same object as the one at `at`, which is being logged.
    fn take_overtaken(&mut self, mut at: usize) -> Vec<(u64, Outcome)> {
        let mut overtaken = Vec::new();
        while let earlier @ Mark { seq: 1.., .. } = std::mem::take(&mut self.outcomes[at].earlier)
            && let Some(place) = self.find(earlier)
        {
            at = place;
            self.outcomes[at].is_overtaken = true;
            if std::mem::take(&mut self.outcomes[at].is_unlogged) {
                overtaken.extend(self.outcomes[at].outcome.clone().map(|outcome| (earlier.seq, outcome)));
            }
        }
        overtaken
    }

    /// Brings the log up to date, so that it can take an outcome of this session.
    fn update(&mut self, id: u64) -> Option<Effect> {
        let Session { heard, expires_ms, sender, .. } = *self;
        self.logged_since_update = 0;
        (self.logged.replace((heard, expires_ms)) != Some((heard, expires_ms))).then_some(Effect::Session {
            session: id,
            heard,
            expires_ms,
            sender,
        })
    }
}

impl Sessions {
    pub fn restore(ledger: &Ledger) -> Sessions {
        let restored = ledger.sessions.iter().map(|(id, saved)| {
            let unheard = saved.outcomes.iter().filter(|(seq, _)| *seq >= saved.heard);
            let mut outcomes: Vec<_> = unheard
                .map(|(seq, outcome)| Taken { seq: *seq, outcome: Some(outcome.clone()), ..Taken::default() })
                .collect();
            outcomes.sort_by_key(|taken| taken.seq);
            let is_refusal = |taken: &&Taken| matches!(&taken.outcome, Some(Err(it)) if it.code == Code::Overloaded);
            let session = Session {
                shed_up_to: outcomes.iter().rfind(is_refusal).map_or(0, |taken| taken.seq),
                heard: saved.heard,
                expires_ms: saved.expires_ms,
                sender: saved.sender,
                logged: Some((saved.heard, saved.expires_ms)),
                has_logged_outcomes_up_to: outcomes.last().map_or(0, |taken| taken.seq),
                outcome_bytes: outcomes.iter().flat_map(|taken| &taken.outcome).map(outcome_bytes).sum(),
                outcomes: outcomes.into(),
                ..Session::default()
            };
            (*id, session)
        });
        Sessions { by_id: restored.collect(), ..Sessions::default() }
    }

    /// Counts a session towards its creator's account, unless that is overdrawn.
    fn open_account(&mut self, id: u64, creator: &Name, heard: u64) -> Result<(), Error> {
        if let Some(session) = self.by_id.get_mut(&id) {
            session.hear(heard);
            session.settle(&mut self.accounts);
        }
        self.accounts.check(creator)?;
        let session = self.by_id.entry(id).or_default();
        session.account.get_or_insert_with(|| Account::of(creator));
        session.settle(&mut self.accounts);
        Ok(())
    }

    /// Whether the session's oldest letter is stuck, and so much has piled up behind it that later ones must wait.
    fn is_clogged(&self, id: u64, seq: u64) -> bool {
        let session = &self.by_id[&id];
        let is_full = session.outcome_bytes + 48 * session.outcomes.len() > UNHEARD_BYTES;
        is_full && session.heard > 0 && session.position(seq) == Err(session.outcomes.len())
    }

    /// Whether an earlier request of the session, that may change the object, has no outcome yet.
    pub fn has_unanswered_before(&self, origin: &Origin, object: &Name) -> bool {
        let Some(session) = self.by_id.get(&origin.session) else { return false };
        let taken = |mark: Mark| session.find(mark).filter(|_| mark.seq > 0).map(|at| &session.outcomes[at]);
        let latest = session.latest.get(&xxh3_64(object.as_bytes())).and_then(|mark| taken(*mark));
        let mut chain = std::iter::successors(latest, |later| taken(later.earlier));
        chain.any(|it| it.seq < origin.seq && it.outcome.is_none())
    }

    /// Puts a read behind the session's unheard requests to its object, and whatever was shed.
    fn place_read(&mut self, origin: &Origin, object: &Name) {
        let session = self.by_id.get_mut(&origin.session).expect("the batch opened it");
        let earlier = session.latest.get(&xxh3_64(object.as_bytes())).copied().unwrap_or_default();
        let taken = &mut session.outcomes[origin.place - session.freed];
        (taken.earlier, taken.is_read_behind) = (earlier, earlier.seq.max(session.shed_up_to) >= session.heard.max(1));
    }

    pub fn unheard(&self) -> usize {
        self.by_id.values().map(|session| session.outcomes.len()).sum()
    }

    pub fn add_answer(&mut self, id: u64, seq: u64, outcome: Outcome) {
        if let Some(session) = self.by_id.get_mut(&id) {
            session.add_answer(id, seq, outcome, &mut self.answering);
        }
    }
}

fn too_old() -> Error {
    Code::Expired.because("this resend is too old to check; it was not applied again")
}

fn was_shed() -> Error {
    Code::Overloaded.because("the shard was too busy")
}

impl Owner {
    /// Takes a batch for this reign, whose objects are all in this shard. On an error, close the connection.
    pub fn handle_batch(
        &mut self,
        client: ClientId,
        holder: &Principal,
        batch: Batch,
        cx: &mut Context,
    ) -> Result<(), Error> {
        // The holder is part of the id, so that no one can read or free another's outcomes.
        let seed = xxh3_64_with_seed(holder.name.as_bytes(), holder.role as u64);
        let id = xxh3_64_with_seed(&batch.session.to_le_bytes(), seed) | CLIENT_BIT;
        let heard = if batch.last_slot < self.saved.last_slot { 0 } else { batch.heard };
        if holder.role == Role::Creator {
            self.sessions.open_account(id, &holder.name, heard)?;
        }
        // Whole minutes, so that the log seldom needs telling.
        let newest = batch.requests.iter().map(|request| request.born_ms).max().unwrap_or(0);
        let latest = self.clock_ms + limits::RESEND_WINDOW_MS;
        let expires_ms = (newest.clamp(self.clock_ms, latest) + limits::RESEND_WINDOW_MS).next_multiple_of(60_000);
        if !self.open_batch(id, Address::Client(client), heard, expires_ms, batch.after) {
            cx.link.send_to_client(client, &ToClient::Gap { shard: self.shard, reign: self.reign });
            return Ok(());
        }
        if batch.requests.is_empty() {
            self.free_heard(id, cx);
        }
        if self.queues.is_refusing() {
            // Only as far as it takes to find each one's queue. The others wait so long that they are warmed again.
            self.ahead.objects.warm(batch.requests.iter().map(|request| &request.object), |object| object.kind.into());
        } else {
            self.warm_for(batch.requests.iter().map(|request| (&request.object, &request.op)), cx);
        }
        for Request { seq, born_ms, object, op, extra } in batch.requests {
            if born_ms.abs_diff(self.clock_ms) > limits::RESEND_WINDOW_MS {
                self.skip(id, seq, too_old());
            } else if extra.is_none()
                && matches!(op, Op::Event { .. } | Op::Write(_))
                && self.shed(id, seq, &object, holder, cx)
            {
                cx.link.counters.overloaded += 1;
            } else if let Some(origin) = self.admit(id, seq, (!op.is_read()).then_some(&object)) {
                let extra = extra.map(|extra| *extra).unwrap_or_default();
                let is_ordered = extra.acting_for.is_none();
                if is_ordered && matches!(op, Op::Get { .. }) {
                    self.sessions.place_read(&origin, &object);
                }
                let holder =
                    extra.acting_for.filter(|_| holder.role == Role::Operator).unwrap_or_else(|| holder.clone());
                let caller = Caller::Client(holder, extra.timeout_ms);
                self.begin(Job { origin, object, op, caller, is_ordered }, extra.key, cx);
            }
        }
        Ok(())
    }

    /// Takes a batch whose sender agrees on where this shard ends.
    pub fn handle_letters(&mut self, from: NodeId, batch: Letters, cx: &mut Context) {
        let id = batch.session;
        let sender = self.sessions.by_id.entry(id).or_default().sender.get_or_insert(batch.from_slots);
        *sender = (sender.0.max(batch.from_slots.0), sender.1.min(batch.from_slots.1));
        if !self.open_batch(id, Address::Shard(from, batch.from), batch.heard, NEVER, batch.after) {
            return cx.link.send(from, PeerMessage::LetterGap { shard: batch.from, to: self.shard, session: id });
        }
        if batch.letters.is_empty() {
            self.free_heard(id, cx);
        }
        for (seq, letter) in batch.letters {
            let is_send = letter.waiter.is_none();
            // No one could be told that a send was refused, so it stays in its outbox until there is room.
            let asker = Some(&letter.sender.creator);
            if self.sessions.is_clogged(id, seq)
                || (is_send && self.check_room_for(&letter.to, asker, cx.link.now).is_err())
            {
                break;
            }
            if let Some(origin) = self.admit(id, seq, None) {
                let letter = std::sync::Arc::unwrap_or_clone(letter);
                let caller = Caller::Script { sender: Box::new(letter.sender), is_send };
                let job = Job { origin, object: letter.to, op: letter.op, caller, is_ordered: false };
                self.begin(job, letter.key.map(|key| Key::Caller(key.into())), cx);
            }
        }
    }

    /// Says whether the batch follows on from what this reign has taken.
    fn open_batch(&mut self, id: u64, address: Address, heard: u64, expires_ms: u64, after: u64) -> bool {
        let session = self.sessions.by_id.entry(id).or_default();
        (session.address, session.is_active) = (address, true);
        session.expires_ms = session.expires_ms.max(expires_ms);
        session.hear(heard);
        after <= session.admitted || after < session.heard
    }

    /// Lets the backups, too, drop the outcomes that a session has heard.
    fn free_heard(&mut self, id: u64, cx: &Context) {
        let session = self.sessions.by_id.get_mut(&id).expect("the batch opened it");
        session.outcomes.shrink_to(64);
        let is_worth_logging = session.logged.is_some_and(|(heard, _)| heard <= session.has_logged_outcomes_up_to);
        if let Some(update) = is_worth_logging.then(|| session.update(id)).flatten() {
            self.record(update, cx);
        }
    }

    fn skip(&mut self, id: u64, seq: u64, error: Error) {
        let session = self.sessions.by_id.get_mut(&id).expect("the batch opened it");
        session.admitted = session.admitted.max(seq);
        self.emit_after(0, Gated::Answer { session: id, seq, outcome: Err(error) });
    }

    /// Refuses a plain request without keeping a record of it, if there is no room for it or it may have been shed before.
    #[inline]
    fn shed(&mut self, id: u64, seq: u64, object: &Name, holder: &Principal, cx: &mut Context) -> bool {
        let session = &self.sessions.by_id[&id];
        let is_new = seq > session.shed_up_to;
        if (is_new && (!self.queues.is_refusing() || seq <= session.admitted))
            || seq < session.heard
            || session.position(seq).is_ok()
        {
            return false;
        }
        // With no room for the answer, the only safe one is none.
        if session.answers.len() >= limits::UNHEARD_REQUESTS {
            return true;
        }
        let asker = (holder.role == Role::Creator).then_some(&holder.name);
        let room = if is_new { self.check_room_for(object, asker, cx.link.now) } else { Err(was_shed()) };
        let Err(error) = room else { return false };
        (self.requests, cx.link.counters.requests) = (self.requests + 1, cx.link.counters.requests + 1);
        let session = self.sessions.by_id.get_mut(&id).expect("the batch opened it");
        (session.admitted, session.shed_up_to) = (session.admitted.max(seq), session.shed_up_to.max(seq));
        session.is_shed_unlogged |= is_new;
        session.add_answer(id, seq, Err(error), &mut self.sessions.answering);
        true
    }

    /// Takes the request if it is new. A resent one gets its outcome again, if it has one yet. `object` is given if
    /// the request must never run after a later one to that object. Letters need none: they log every outcome.
    #[inline]
    fn admit(&mut self, id: u64, seq: u64, object: Option<&Name>) -> Option<Origin> {
        let session = self.sessions.by_id.get_mut(&id).expect("the batch opened it");
        let position = session.position(seq);
        let is_full = session.outcomes.len() >= limits::UNHEARD_REQUESTS || session.outcome_bytes > UNHEARD_BYTES;
        // With no room to remember a refusal, the only safe answer is none.
        if position.is_err() && is_full && session.expires_ms != NEVER {
            return None;
        }
        // A client sends what it still waits for in order, so this is one that it gave up on before sending a later one.
        let is_overtaken = position.is_err() && seq < session.admitted && session.expires_ms != NEVER;
        session.admitted = session.admitted.max(seq);
        match position {
            _ if seq < session.heard || is_overtaken => self.skip(id, seq, too_old()),
            Ok(at) => {
                if let Some(outcome) = session.outcomes[at].outcome.clone() {
                    self.emit(Gated::Answer { session: id, seq, outcome });
                }
            }
            Err(at) => {
                let object = object.map(|object| xxh3_64(object.as_bytes()));
                let place = session.freed + at;
                let earlier =
                    object.and_then(|object| session.latest.insert(object, Mark { seq, place })).unwrap_or_default();
                session.outcomes.insert(at, Taken { seq, object: object.unwrap_or(0), earlier, ..Taken::default() });
                return Some(Origin { session: id, seq, key: None, place });
            }
        }
        None
    }

    /// The log is about to name this request as still running, so a later owner must know its session.
    pub(super) fn log_session(&mut self, origin: &Origin, cx: &Context) {
        if let Some(session) = self.sessions.by_id.get(&origin.session) {
            self.prepare_to_log(origin.session, session.find(Mark { seq: origin.seq, place: origin.place }), cx);
        }
    }

    /// Logs what must be there before the session's request at `at` is.
    #[inline]
    fn prepare_to_log(&mut self, id: u64, at: Option<usize>, cx: &Context) {
        let session = self.sessions.by_id.get_mut(&id).expect("the caller found it");
        let mut overtaken = at.map(|at| session.take_overtaken(at)).unwrap_or_default();
        if std::mem::take(&mut session.is_shed_unlogged) {
            overtaken.insert(0, (session.shed_up_to, Err(was_shed())));
        }
        if let Some(newest) = overtaken.iter().map(|(seq, _)| seq).max() {
            session.has_logged_outcomes_up_to = session.has_logged_outcomes_up_to.max(*newest);
        }
        // On a large cluster nearly every batch has a new `heard`, and logging each would double a write's effects.
        session.logged_since_update += 1;
        let is_due = session.logged.is_none_or(|(_, expires_ms)| expires_ms != session.expires_ms)
            || session.logged_since_update >= OUTCOMES_PER_UPDATE;
        if let Some(update) = is_due.then(|| session.update(id)).flatten() {
            self.record(update, cx);
        }
        for (seq, outcome) in overtaken.into_iter().rev() {
            self.record(Effect::Outcome { session: id, seq, outcome }, cx);
        }
    }

    /// At a takeover: the log says that this request is still running.
    pub(super) fn restore_origin(&mut self, origin: &Origin) {
        if let Some(session) = self.sessions.by_id.get_mut(&origin.session).filter(|it| origin.seq >= it.heard)
            && let Err(at) = session.position(origin.seq)
        {
            session.outcomes.insert(at, Taken { seq: origin.seq, ..Taken::default() });
        }
        self.keys.mark_running(origin);
    }

    /// Answers a request that has recorded effects. Its outcome is saved with them.
    pub(super) fn answer_logged(&mut self, origin: Origin, outcome: Outcome, cx: &mut Context) {
        self.answer(origin, outcome, None, cx);
    }

    /// Answers a request. `unlogged` is the revision that the outcome depends on, if the request changed nothing.
    pub(super) fn answer(&mut self, origin: Origin, outcome: Outcome, unlogged: Option<u64>, cx: &mut Context) {
        let Origin { session: id, seq, key, place } = origin;
        let mut needs = unlogged;
        if let Some(claim) = key {
            needs = None;
            for repeat in self.save_key(*claim, &outcome, cx) {
                self.answer_logged(repeat, outcome.clone(), cx);
            }
        }
        let Some(session) = self.sessions.by_id.get_mut(&id) else { return };
        let Some(at) = session.find(Mark { seq, place }) else {
            // Its sender gave up while it ran. A letter names no reign, so only a logged `heard` stops a late copy.
            if let Some(update) = (session.expires_ms == NEVER).then(|| session.update(id)).flatten() {
                self.record(update, cx);
            }
            return;
        };
        session.outcomes[at].outcome = Some(outcome.clone());
        session.outcome_bytes += outcome_bytes(&outcome);
        session.settle(&mut self.sessions.accounts);
        if let Some(needs) = needs.filter(|_| session.expires_ms != NEVER && !session.outcomes[at].is_overtaken) {
            session.outcomes[at].is_unlogged = true;
            if session.outcomes[at].is_read_behind && !outcome.as_ref().is_err_and(|it| it.code == Code::Overloaded) {
                self.prepare_to_log(id, Some(at), cx);
                return self.emit(Gated::Answer { session: id, seq, outcome });
            }
            if needs > self.saved.revision {
                return self.emit(Gated::Answer { session: id, seq, outcome });
            }
            return session.add_answer(id, seq, outcome, &mut self.sessions.answering);
        }
        session.has_logged_outcomes_up_to = session.has_logged_outcomes_up_to.max(seq);
        self.prepare_to_log(id, Some(at), cx);
        self.record(Effect::Outcome { session: id, seq, outcome: outcome.clone() }, cx);
        match outcome {
            Ok(Reply::Deployed { .. }) if self.scripts.is_spreading(cx.link.now) => {
                self.emit_at(cx.link.now + super::scripts::SPREAD, Gated::Answer { session: id, seq, outcome });
            }
            _ => self.emit(Gated::Answer { session: id, seq, outcome }),
        }
    }

    /// The sessions take turns, a frame at a time.
    pub(super) fn send_answers(&mut self, cx: &mut Context) {
        let (shard, reign, clock_ms, mut sent) = (self.shard, self.reign, self.clock_ms, 0);
        while let Some(id) = self.sessions.answering.pop_front_if(|_| sent < STEP_BYTES) {
            let Some(session) = self.sessions.by_id.get_mut(&id) else { continue };
            let frame_end = sent + FRAME_BYTES;
            let fitting = session.answers.iter().take_while(|(_, outcome)| {
                let has_room = sent < frame_end;
                sent += if has_room { outcome_bytes(outcome) } else { 0 };
                has_room
            });
            let answers: Vec<_> = match fitting.count() {
                0 => continue,
                all if all == session.answers.len() => std::mem::take(&mut session.answers).into(),
                some => {
                    self.sessions.answering.push_back(id);
                    session.answers.drain(..some).collect()
                }
            };
            match session.address {
                Address::Unknown => {}
                Address::Client(to) => {
                    cx.link.send_to_client(to, &ToClient::Answers { shard, reign, clock_ms, answers })
                }
                Address::Shard(to, shard) => cx.link.send(to, PeerMessage::Receipts { shard, outcomes: answers }),
            }
        }
        self.gate.has_more |= !self.sessions.answering.is_empty();
    }

    /// A shard's last report of what it has heard may be lost with a frame, with either owner, or in a split.
    pub(super) fn remind_senders(&mut self, cx: &mut Context) {
        for (id, session) in &mut self.sessions.by_id {
            let is_quiet = !std::mem::take(&mut session.is_active) && !session.outcomes.is_empty();
            if let Some((slot, _)) = session.sender.filter(|_| is_quiet) {
                let shard = cx.link.routes.map().shard_at(slot).id;
                cx.link.send_to_shard(shard, PeerMessage::Remind { slot, to: self.shard, session: *id });
                cx.link.probe(shard);
            }
        }
    }

    /// These slots will never send another letter in the session. Once none of its slots will, all has been heard.
    pub fn handle_retired(&mut self, id: u64, slots: (Slot, Slot), cx: &mut Context) {
        let Some(session) = self.sessions.by_id.get_mut(&id) else { return };
        let Some((_, last)) = session.sender.filter(|(first, _)| (slots.0..=slots.1).contains(first)) else { return };
        if slots.1 >= last {
            session.hear(u64::MAX);
            return self.free_heard(id, cx);
        }
        let slot = slots.1 + 1;
        session.sender = Some((slot, last));
        let shard = cx.link.routes.map().shard_at(slot).id;
        cx.link.send_to_shard(shard, PeerMessage::Remind { slot, to: self.shard, session: id });
    }

    pub(super) fn expire_sessions(&mut self, cx: &Context) {
        let clock_ms = self.clock_ms;
        let expired: Vec<_> = self.sessions.by_id.extract_if(|_, session| session.expires_ms < clock_ms).collect();
        for (id, mut session) in expired {
            session.account.iter_mut().for_each(|account| self.sessions.accounts.settle(account, 0));
            if session.logged.is_some() {
                self.record(Effect::ForgetSession(id), cx);
            }
        }
    }
}
