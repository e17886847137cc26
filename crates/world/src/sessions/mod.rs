//! What an owner remembers of each sender's requests, and when it may forget them.

pub mod accounts;
pub mod deferred;
pub mod unheard;

use crate::ClientId;
use crate::ledger::{Effect, Ledger, Origin};
use crate::sessions::accounts::{Account, Accounts};
use crate::sessions::deferred::Deferred;
use crate::sessions::unheard::{ObjectHash, Taken, Unheard};
use lanternfall_model::limits::Capacities;
use lanternfall_model::protocol::{AlsoHeard, Outcome};
use lanternfall_model::{Code, Error, Map, Name, NodeId, Seeded, ShardId, Slot, prefetch, prefetch_room};
use smallvec::SmallVec;
use std::collections::VecDeque;

/// The expiry of a session of letters.
pub const NEVER: u64 = u64::MAX;

/// This few sessions stay in the processor's cache.
const FEW_SESSIONS: usize = 48;
/// How many sessions are loaded into that cache together.
pub const WARMED: usize = 32;

#[derive(Clone, Copy, Default)]
pub enum Address {
    #[default]
    Unknown,
    Client(ClientId),
    Shard(NodeId, ShardId),
}

/// What a session knows of a request that has just come.
pub enum Admission {
    /// It has been taken, and has this place.
    New(usize),
    Running,
    Answered(Outcome),
    TooOld,
}

#[derive(Default)]
pub struct Session {
    /// When a request last came whose client did not vouch for this node's clock.
    pub unvouched_at: lanternfall_model::Micros,
    pub address: Address,
    pub heard: u64,
    /// The ledger has it only for letters. A client's late copy names its reign, so no later owner takes that.
    pub also_heard: Option<Box<AlsoHeard>>,
    pub expires_ms: u64,
    /// What the log has of those two, if it knows the session.
    pub logged: Option<(u64, u64)>,
    pub logged_since_update: u32,
    pub has_logged_outcomes_up_to: u64,
    /// The last request that this reign has taken in order.
    pub admitted: u64,
    /// The last request that was shed, and whether the log has yet to hear of that.
    pub shed_up_to: u64,
    pub is_shed_unlogged: bool,
    /// What it had heard when a request was dropped for want of room.
    pub full_at: Option<u64>,
    /// The latest of its client's batches.
    pub round: u64,
    pub unheard: Unheard,
    /// These are free to leave. The buffer is used again, since nearly every step has a few.
    pub answers: VecDeque<(u64, Outcome)>,
    /// For a creator's client.
    pub account: Option<Box<Account>>,
    /// For letters: the slots that may still send some, and whether any have come since the last housekeeping.
    pub sender: Option<(Slot, Slot)>,
    pub is_active: bool,
    /// Those that have found no room.
    pub deferred: Option<Box<Deferred>>,
}

#[derive(Default)]
pub struct Sessions {
    pub by_id: Map<u64, Session>,
    pub answering: VecDeque<u64>,
    pub accounts: Accounts,
    /// For each running letter from before a split, by its session and number: the session of the half that waits for it.
    pub channels_of_old: Map<(u64, u64), u64>,
    hasher: Seeded,
}

impl Session {
    pub fn warm_for_batch(&self) {
        self.unheard.warm();
    }

    pub fn warm_for_answer(&self) {
        prefetch_room(&self.answers, 1);
    }

    /// Takes the request if it is new. `object` is given if it must never run after a later one to that object.
    /// Letters need none: they log every outcome.
    #[inline]
    pub fn admit(&mut self, seq: u64, object: Option<ObjectHash>, is_read: bool) -> Admission {
        let position = self.unheard.position(seq);
        // A client sends what it still waits for in order, so this is one that it gave up on before sending a later one.
        let is_overtaken = position.is_err() && seq < self.admitted && self.expires_ms != NEVER;
        self.admitted = self.admitted.max(seq);
        match position {
            _ if self.has_heard(seq) || is_overtaken => Admission::TooOld,
            Ok(at) => self.unheard[at].outcome().cloned().map_or(Admission::Running, Admission::Answered),
            Err(at) => {
                let chained = object.filter(|object| !is_read || self.may_resend_change(*object));
                let place = self.unheard.insert(at, Taken::new(seq, chained, is_read && chained.is_some()));
                if let Some(object) = object.filter(|_| is_read) {
                    self.unheard.note_get(at, object);
                }
                Admission::New(place)
            }
        }
    }

    /// Whether a later owner could be sent a request that changes the object, and that a read must therefore stay behind.
    fn may_resend_change(&mut self, object: ObjectHash) -> bool {
        self.shed_up_to >= self.heard.max(1) || self.unheard.changes_to(object).next().is_some()
    }

    #[inline]
    pub fn add_answer(&mut self, id: u64, seq: u64, outcome: Outcome, answering: &mut VecDeque<u64>) {
        if self.answers.is_empty() {
            answering.push_back(id);
        }
        self.answers.push_back((seq, outcome));
    }

    /// The oldest request always fits. A new owner may have only the outcomes of later ones, and they stay until it is heard.
    #[inline]
    pub fn has_room_for(&self, seq: u64, most: &Capacities) -> bool {
        let is_full = self.unheard.len() >= most.unheard_requests || self.unheard.outcome_bytes() > most.unheard_bytes;
        self.answers.len() < most.unheard_requests && (!is_full || matches!(self.unheard.position(seq), Ok(_) | Err(0)))
    }

    /// Says, once, that the client has made room for what was dropped.
    pub fn may_resend(&mut self) -> bool {
        self.full_at.take_if(|heard| *heard < self.heard).is_some()
    }

    #[inline]
    pub fn has_heard(&self, seq: u64) -> bool {
        seq < self.heard || self.also_heard.as_ref().is_some_and(|also| also.covers(seq))
    }

    /// Brings its creator's account up to date.
    #[inline]
    pub fn settle(&mut self, accounts: &mut Accounts) {
        if let Some(account) = &mut self.account {
            let listed = self.also_heard.as_ref().map_or(0, |also| size_of_val(&also.except[..]));
            let kept = 128 * (self.unheard.len() + self.answers.len()) + self.unheard.outcome_bytes();
            accounts.settle(account, 4_096 + listed + kept);
        }
    }

    pub fn deferred_letters(&self) -> usize {
        self.deferred.as_ref().map_or(0, |deferred| deferred.len())
    }

    #[inline]
    pub fn end_deferral(&mut self, seq: u64) {
        if let Some(deferred) = &mut self.deferred {
            deferred.remove(seq);
        }
    }

    pub fn hear(&mut self, heard: u64) {
        self.heard = self.heard.max(heard);
        self.also_heard.take_if(|also| also.below <= self.heard);
        if let Some(deferred) = &mut self.deferred {
            deferred.remove_below(self.heard);
            self.deferred.take_if(|deferred| deferred.len() == 0);
        }
        self.unheard.free_below(self.heard);
    }

    /// Brings the log up to date, so that it can take an outcome of this session.
    pub fn update(&mut self, id: u64) -> Option<Effect> {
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
    #[inline]
    pub fn are_many(&self) -> bool {
        self.by_id.len() > FEW_SESSIONS
    }

    /// Among many sessions, each request's has left the processor's cache. In these short loops the misses overlap.
    pub fn warm(&self, ids: impl Iterator<Item = u64>, deeper: impl Fn(&Session)) {
        let sessions = SmallVec::<[_; 2 * WARMED]>::from_iter(ids.filter_map(|id| self.by_id.get(&id)));
        sessions.iter().copied().for_each(prefetch);
        sessions.iter().copied().for_each(deeper);
    }

    /// Takes one of the ledger's sessions over, and returns how many outcomes it has.
    pub fn restore(&mut self, id: u64, ledger: &Ledger) -> usize {
        let saved = ledger.sessions.get(&id).expect("the set-up ends no session");
        let mut outcomes = Vec::from_iter(saved.outcomes.iter().filter(|(seq, _)| *seq >= saved.heard));
        outcomes.sort_by_key(|(seq, _)| *seq);
        let mut unheard = Unheard::default();
        for (at, (seq, outcome)) in outcomes.iter().enumerate() {
            unheard.insert(at, Taken::new(*seq, None, false));
            unheard.set_outcome(at, outcome.clone(), false);
        }
        let session = Session {
            shed_up_to: outcomes.iter().rfind(|(_, outcome)| is_overloaded(outcome)).map_or(0, |(seq, _)| *seq),
            heard: saved.heard,
            also_heard: ledger.also_heard.get(&id).cloned().map(Box::new),
            expires_ms: saved.expires_ms,
            sender: saved.sender,
            logged: Some((saved.heard, saved.expires_ms)),
            has_logged_outcomes_up_to: outcomes.last().map_or(0, |(seq, _)| *seq),
            unheard,
            ..Session::default()
        };
        self.by_id.insert(id, session);
        saved.outcomes.len()
    }

    /// Counts a session towards its creator's account, unless that is overdrawn.
    pub fn open_account(&mut self, id: u64, creator: &Name, heard: u64, shard_bytes: usize) -> Result<(), Error> {
        if let Some(session) = self.by_id.get_mut(&id) {
            session.hear(heard);
            session.settle(&mut self.accounts);
        }
        self.accounts.check(creator, shard_bytes)?;
        let session = self.by_id.entry(id).or_default();
        session.account.get_or_insert_with(|| Account::of(creator));
        session.settle(&mut self.accounts);
        Ok(())
    }

    /// Whether the session's oldest letter is stuck, and so much has piled up behind it that later ones must wait.
    pub fn is_clogged(&self, id: u64, seq: u64, unheard_bytes: usize) -> bool {
        let session = &self.by_id[&id];
        let is_full = session.unheard.outcome_bytes() + 48 * session.unheard.len() > unheard_bytes;
        is_full && session.heard > 0 && session.unheard.position(seq) == Err(session.unheard.len())
    }

    /// Whether an earlier request of the session, that may change the object, has no outcome yet.
    pub fn has_unanswered_before(&mut self, origin: &Origin, object: &Name) -> bool {
        let object = self.hash_of(object);
        let Some(session) = self.by_id.get_mut(&origin.session) else { return false };
        session.unheard.changes_to(object).any(|it| it.seq < origin.seq && it.outcome().is_none())
    }

    #[inline]
    pub fn hash_of(&self, object: &Name) -> ObjectHash {
        ObjectHash::new(object.quick_hash(&self.hasher) as u32).unwrap_or(ObjectHash::MIN)
    }

    pub fn unheard(&self) -> usize {
        self.by_id.values().map(|session| session.unheard.len()).sum()
    }

    #[inline]
    pub fn add_answer(&mut self, id: u64, seq: u64, outcome: Outcome) {
        let id =
            if self.channels_of_old.is_empty() { id } else { self.channels_of_old.remove(&(id, seq)).unwrap_or(id) };
        if let Some(session) = self.by_id.get_mut(&id) {
            session.add_answer(id, seq, outcome, &mut self.answering);
        }
    }
}

#[inline]
pub fn is_overloaded(outcome: &Outcome) -> bool {
    outcome.as_ref().is_err_and(|error| error.code == Code::Overloaded)
}

pub fn was_shed() -> Error {
    Code::Overloaded.because("the shard was too busy")
}
