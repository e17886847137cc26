//! Decides what a shard's ledger has of each script: the whole code, or its outline.
//!
//! An outline is logged only once a quorum of the shard's voters have said that the code is on their disks. A first use waits for
//! that. A redeploy and a suspended handler cannot wait, so they log the whole code, which is replaced by its outline once no
//! handler has needed it for a while. That while is short once the shard has much whole code, which then also counts towards the
//! shares of the creators whose objects run it.

use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::ledger::{Effect, code_bytes};
use crate::owner::Owner;
use crate::versions::is_deleted;
use crate::{CodeMessage, KeepTicket};
use lanternfall_model::{MS, Map, Micros, NodeId, OPERATOR, QUORUM, SECOND, Set};
use lanternfall_script::{CodeKey, Script};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Smaller code is no larger than its outline and its place in an index.
const SMALL_CODE_BYTES: usize = 384;
/// If no quorum has the code by then, the shard logs it.
pub const KEEPING_TIME: Micros = 250 * MS;
/// A step compresses about this much.
const SEALED_BYTES_PER_STEP: usize = 256 << 10;
/// Past this part of the shard's budget, whole code leaves once it has been idle for `CROWDED_LIFE`.
const ROOM_DIVISOR: usize = 8;
const CROWDED_LIFE: Micros = 250 * MS;
/// After a search for unused code, the next waits this long for each kind and handler. So searching takes no measurable time.
const REST_PER_ROW: Micros = 200;

pub fn is_worth_storing(script: &Script) -> bool {
    script.is_folded() || (script.outlined().is_none() && code_bytes(script) > SMALL_CODE_BYTES && !is_deleted(script))
}

/// Who waits for a quorum to keep some code.
pub enum Keeper {
    Lookup(u64),
    /// The whole code with this hash, which is to leave the ledger.
    Logged(u128),
}

#[derive(Default)]
struct Round {
    keys: Vec<(CodeKey, Keeper)>,
    voters: Vec<NodeId>,
    until: Micros,
}

/// Code that the ledger has whole, and that is worth storing.
struct Logged {
    /// What its kinds hold, so that none of them keeps the code in memory.
    outline: Arc<Script>,
    bytes: usize,
    needed_at: Micros,
    /// It has been chosen to leave the ledger, and has not been needed since.
    is_leaving: bool,
}

#[derive(Default)]
pub struct Keeping {
    /// The round that this step will send, and those that have been sent.
    next: Round,
    open: BTreeMap<u64, Round>,
    rounds: u64,
    logged: Map<u128, Logged>,
    logged_bytes: usize,
    /// When to look at each of those again.
    reviews: VecDeque<(Micros, u128)>,
    leaving: Vec<u128>,
    pub(super) may_have_unused: bool,
    next_search: Micros,
}

impl Keeping {
    pub fn keep(&mut self, key: CodeKey, keeper: Keeper) {
        self.next.keys.push((key, keeper));
    }

    /// For a `KeepTicket`.
    pub(super) fn next_number(&mut self) -> u64 {
        self.rounds += 1;
        self.rounds
    }

    /// For code that a first use or a redeploy has just had to log whole. No handler needs it there.
    pub(super) fn let_leave(&mut self, hash: u128) {
        if let Some(logged) = self.logged.get_mut(&hash) {
            logged.is_leaving = true;
            self.leaving.push(hash);
        }
    }

    pub fn has_work(&self) -> bool {
        !self.next.keys.is_empty() || (!self.leaving.is_empty() && self.open.is_empty())
    }

    /// What a kind holds of a script that the ledger has.
    pub(super) fn outline_of(&mut self, script: &Arc<Script>, cx: &Context) -> Arc<Script> {
        if !is_worth_storing(script) {
            return script.clone();
        }
        let logged = self.logged.entry(script.hash).or_insert_with(|| {
            self.reviews.push_back((cx.link.now + cx.link.capacities.idle_code_life, script.hash));
            let bytes = code_bytes(script);
            self.logged_bytes += bytes;
            Logged { outline: Arc::new(script.outline(0)), bytes, needed_at: cx.link.now, is_leaving: false }
        });
        logged.outline.clone()
    }
}

impl Owner {
    /// Logs the whole code, unless the ledger has it. It stays while a handler uses it.
    #[inline]
    pub(in crate::owner) fn keep_script(&mut self, script: &Arc<Script>, cx: &Context) {
        match self.code.keeping.logged.get_mut(&script.hash) {
            Some(logged) => (logged.needed_at, logged.is_leaving) = (cx.link.now, false),
            None => self.log_whole_script(script, cx),
        }
    }

    fn log_whole_script(&mut self, script: &Arc<Script>, cx: &Context) {
        assert!(script.outlined().is_none(), "an outline is no code");
        let old = self.books.scripts.get(&script.hash);
        self.code.keeping.may_have_unused |= old.is_none();
        if old.is_none_or(|old| old.outlined().is_some()) {
            let whole = if script.is_folded() { Arc::new(script.unfolded().into_owned()) } else { script.clone() };
            self.change_script_row(script.hash, Some(whole), cx);
        }
        self.code.keeping.outline_of(script, cx);
    }

    /// Every change to the ledger's scripts comes through here, so that the members hear which code the shard needs.
    pub(super) fn change_script_row(&mut self, hash: u128, new: Option<Arc<Script>>, cx: &Context) {
        let old = self.books.scripts.get(&hash).and_then(|old| old.outlined());
        self.code.copies.note_use(old, new.as_ref().and_then(|new| new.outlined()));
        self.code.keeping.logged_bytes -= self.code.keeping.logged.remove(&hash).map_or(0, |logged| logged.bytes);
        self.record(new.map_or(Effect::ForgetScript(hash), Effect::Script), cx);
    }

    /// Whether it is time for `tidy_code`.
    pub(in crate::owner) fn has_untidy_code(&self, cx: &Context) -> bool {
        let (keeping, now) = (&self.code.keeping, cx.link.now);
        let has_review = keeping.reviews.front().is_some_and(|(due, _)| now >= *due);
        let has_idle = has_review || self.code.following.has_old_pins(now);
        let is_crowded = self.is_crowded_with_code() || !self.memory.budget.code_by_creator.is_empty();
        now >= keeping.next_search && (keeping.may_have_unused || has_idle || is_crowded)
    }

    pub(in crate::owner) fn whole_code_bytes(&self) -> usize {
        self.code.keeping.logged_bytes
    }

    pub(super) fn is_crowded_with_code(&self) -> bool {
        self.whole_code_bytes() > self.buffer_bytes(ROOM_DIVISOR)
    }

    /// Lets the idle code leave early, and tells the budget whose the whole code is. The operator's scripts cost creators nothing.
    fn relieve_crowding(&mut self, running: &Set<u128>, now: Micros) {
        self.memory.budget.code_by_creator.clear();
        if !self.is_crowded_with_code() {
            return;
        }
        let Keeping { logged, leaving, open, .. } = &mut self.code.keeping;
        // Code whose round has failed is chosen again.
        let is_at_rest = leaving.is_empty() && open.is_empty();
        for kind in self.books.kinds.iter() {
            let Some((code, logged)) = kind.code.and_then(|code| Some((code, logged.get_mut(&code.hash)?))) else {
                continue;
            };
            if kind.is_creators() && kind.creator != OPERATOR {
                *self.memory.budget.code_by_creator.entry(kind.creator.clone()).or_default() += logged.bytes;
            }
            if (is_at_rest || !logged.is_leaving)
                && now >= logged.needed_at + CROWDED_LIFE
                && !running.contains(&code.hash)
            {
                logged.is_leaving = true;
                leaving.push(code.hash);
            }
        }
    }

    /// Forgets the code that no kind uses, and chooses the idle code that is to leave the ledger. `running` has each handler's.
    pub(in crate::owner) fn tidy_code(&mut self, running: Vec<u128>, cx: &mut Context) {
        let (now, life) = (cx.link.now, cx.link.capacities.idle_code_life);
        self.code.keeping.next_search = now + REST_PER_ROW * (running.len() + self.books.kinds.len()) as u64;
        let running = Set::from_iter(running);
        if self.code.keeping.may_have_unused {
            let current = Set::from_iter(self.books.kinds.iter().filter_map(|kind| Some(kind.code?.hash)));
            let old = self.books.scripts.iter().map(|(hash, _)| *hash).filter(|hash| !current.contains(hash));
            let (needed, unused): (Vec<_>, Vec<_>) = old.partition(|hash| running.contains(hash));
            self.code.keeping.may_have_unused = !needed.is_empty();
            unused.into_iter().for_each(|hash| self.change_script_row(hash, None, cx));
        }
        let Keeping { reviews, logged, leaving, open, .. } = &mut self.code.keeping;
        open.retain(|_, round| now < round.until);
        while let Some((_, hash)) = reviews.pop_front_if(|(due, _)| now >= *due) {
            let Some(logged) = logged.get_mut(&hash) else { continue };
            logged.is_leaving = now >= logged.needed_at + life && !running.contains(&hash);
            leaving.extend(logged.is_leaving.then_some(hash));
            reviews.push_back((now + life.max(SECOND), hash));
        }
        self.relieve_crowding(&running, now);
        self.release_old_pins(cx);
    }

    /// Asks the voters to keep the code that has been gathered.
    pub(in crate::owner) fn send_keeps(&mut self, cx: &mut Context) {
        let (keeping, now, mut bytes) = (&mut self.code.keeping, cx.link.now, 0);
        keeping.open.retain(|_, round| now < round.until);
        while let Some(hash) = keeping.leaving.pop_if(|_| bytes < SEALED_BYTES_PER_STEP && keeping.open.is_empty()) {
            let Some(script) = self.books.scripts.get(&hash).filter(|it| is_worth_storing(it)) else { continue };
            let sealed = script.seal();
            bytes += code_bytes(script);
            keeping.keep(sealed.key(), Keeper::Logged(hash));
            cx.code.put(sealed.key(), || sealed, now);
        }
        let round = Round { until: now + 4 * KEEPING_TIME, ..std::mem::take(&mut keeping.next) };
        if round.keys.is_empty() {
            return;
        }
        let ticket = KeepTicket { shard: self.books.shard, reign: self.books.reign, number: keeping.next_number() };
        let keys = Vec::from_iter(round.keys.iter().map(|(key, _)| *key));
        keeping.open.insert(ticket.number, round);
        self.code.copies.voters().for_each(|to| cx.link.send(to, CodeMessage::Keep(ticket, keys.clone()).into()));
    }

    pub fn handle_code_kept(&mut self, from: NodeId, ticket: KeepTicket, cx: &mut Context) {
        if ticket.reign != self.books.reign {
            return;
        }
        let open = &mut self.code.keeping.open;
        let Some(round) = open.get_mut(&ticket.number) else { return self.note_joiner_kept(from, ticket.number, cx) };
        round.voters.push(from);
        if self.code.copies.voters().filter(|voter| round.voters.contains(voter)).count() < QUORUM {
            return;
        }
        for (key, keeper) in open.remove(&ticket.number).expect("it was just found").keys {
            match keeper {
                Keeper::Lookup(number) => self.code.lookups.note_kept(number),
                Keeper::Logged(hash) if self.code.keeping.logged.get(&hash).is_some_and(|it| it.is_leaving) => {
                    let outline = self.books.scripts.get(&hash).expect("it is logged").outline(key);
                    cx.link.witness.note_path(FastPath::OutlinedCode);
                    self.change_script_row(hash, Some(Arc::new(outline)), cx);
                }
                Keeper::Logged(_) => {}
            }
        }
        self.books.end_piece();
    }
}
