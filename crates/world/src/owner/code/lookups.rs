//! Finds a script that the shard does not have, or makes sure that it has the newest. The work that needs it is parked meanwhile.
//!
//! The home's members are asked for the script's version and key, and the node's own store nearly always has that code. If they
//! cannot say, the home itself is asked too, and whichever answers first serves. Only a window of lookups ask one home at a time.

use crate::alarms::Alarms;
use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::ledger::Kind;
use crate::owner::Owner;
use crate::owner::code::keeping::{KEEPING_TIME, Keeper, is_worth_storing};
use crate::owner::code::scripts::{Ranked, homes, no_such_script};
use crate::owner::schedule::lines::Line;
use crate::owner::schedule::queue::Work;
use crate::replica::{Need, Waiter};
use crate::versions::{is_deleted, is_live};
use crate::{CopiedCode, CopyQuestion, CopySource, PeerMessage, ScriptCopy};
use lanternfall_log::Attendance;
use lanternfall_model::{Allowance, Code, Error, MS, Map, Micros, Name, NodeId, QUORUM, SECOND, ShardId};
use lanternfall_script::{CodeKey, Script};
use std::collections::VecDeque;
use std::sync::Arc;

/// How often a lookup asks a home's members.
const ASKING_INTERVAL: Micros = 250 * MS;
const REPEATS_PER_SECOND: f64 = 100.0;
/// The home's answer carries every version of the script. So the home is asked only once its members have had this long.
const MEMBERS_LEAD: Micros = 30 * MS;
const LOOKUP_TIME: Micros = 2 * SECOND;
const WINDOW: usize = 256;
const LOOKUPS_PER_STEP: usize = 500;

/// A line that has waited for a lookup.
pub struct Served {
    pub line: Line,
    /// Of its object, if that existed when the wait began.
    pub life: Option<u32>,
    pub failure: Option<Error>,
}

enum Stage {
    /// It waits for a place in its home's window.
    Queued,
    Asking {
        began: Micros,
        next_asking: Micros,
    },
    /// The shard's voters are putting the code on their disks.
    Keeping {
        found: Ranked,
        key: CodeKey,
        is_kept: bool,
    },
}

struct Lookup {
    creator: Name,
    script: Name,
    /// The shard in whose window it is.
    home: ShardId,
    since: Micros,
    stage: Stage,
    /// When it must next be looked at.
    due: Option<Micros>,
    /// Each with its life, if it exists, and when it began to wait.
    objects: Vec<(Line, Option<u32>, Micros)>,
    words: Vec<Word>,
}

/// What a member has said of a script's object.
struct Word {
    id: Name,
    member: NodeId,
    source: CopySource,
    copy: Option<ScriptCopy>,
    attendance: Option<Attendance>,
}

#[derive(Default)]
struct Window {
    asking: usize,
    queued: VecDeque<u64>,
    /// When a lookup last gave up. Those that were queued by then have no more time than it had.
    failed_at: Micros,
}

#[derive(Default)]
pub struct Lookups {
    all: Map<u64, Lookup>,
    /// By creator and script.
    numbers: Map<(Name, Name), u64>,
    last_number: u64,
    alarms: Alarms<u64>,
    windows: Map<ShardId, Window>,
    /// The lookups that wait for the node to load each key.
    loading: Map<CodeKey, Vec<u64>>,
    /// For lookups that ask a home's members again. A late home is still sending its first answers.
    repeats: Option<Allowance>,
}

impl Lookups {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn deadline(&self) -> Option<Micros> {
        self.alarms.next()
    }

    /// Each must be passed to `advance_lookup`.
    pub fn take_due(&mut self, now: Micros) -> Vec<u64> {
        std::iter::from_fn(|| self.alarms.pop_due(now)).take(LOOKUPS_PER_STEP).map(|(_, number)| number).collect()
    }

    /// Something that the lookup waits for has come.
    pub fn stir(&mut self, number: u64) {
        self.look_again(number, 0);
    }

    fn look_again(&mut self, number: u64, due: Micros) {
        let Some(lookup) = self.all.get_mut(&number) else { return };
        if let Some(earlier) = lookup.due.replace(due) {
            self.alarms.cancel(earlier, number);
        }
        self.alarms.set(due, number);
    }

    pub(super) fn note_loaded(&mut self, key: CodeKey) {
        for number in self.loading.remove(&key).unwrap_or_default() {
            if self.all.get(&number).is_some_and(|lookup| matches!(lookup.stage, Stage::Asking { .. })) {
                self.stir(number);
            }
        }
    }

    pub(super) fn note_kept(&mut self, number: u64) {
        if let Some(Lookup { stage: Stage::Keeping { is_kept, .. }, .. }) = self.all.get_mut(&number) {
            *is_kept = true;
            self.stir(number);
        }
    }

    fn fill_window(&mut self, home: ShardId, now: Micros) {
        while let Some(window) = self.windows.get_mut(&home).filter(|window| window.asking < WINDOW) {
            let Some(number) = window.queued.pop_front() else {
                return drop((window.asking == 0).then(|| self.windows.remove(&home)));
            };
            window.asking += 1;
            let lookup = self.all.get_mut(&number).expect("only a lookup that has asked can end");
            let began = if lookup.since <= window.failed_at { lookup.since } else { now };
            lookup.stage = Stage::Asking { began, next_asking: 0 };
            self.stir(number);
        }
    }

    fn leave_window(&mut self, home: ShardId, has_failed: bool, now: Micros) {
        let window = self.windows.get_mut(&home).expect("the lookup was in it");
        window.asking -= 1;
        window.failed_at = if has_failed { now } else { window.failed_at };
        self.fill_window(home, now);
    }

    /// Whether a lookup may ask the members now. It may not if it has asked before, and too many others are asking again.
    fn takes_turn(&mut self, next_asking: &mut Micros, cx: &Context) -> bool {
        let now = cx.link.now;
        if now < *next_asking {
            return false;
        }
        let is_first = std::mem::replace(next_asking, now + ASKING_INTERVAL + cx.link.crowd_interval()) == 0;
        is_first || self.repeats.get_or_insert_with(|| Allowance::new(REPEATS_PER_SECOND, SECOND, now)).take(1, now)
    }
}

impl Lookup {
    /// The newest copy that the members have, once enough have spoken for the home's latest reign and one membership.
    fn copy_of(&self, id: &Name, cx: &Context) -> Option<Option<&ScriptCopy>> {
        let shard = cx.link.routes.shard_of(id);
        let route = cx.link.routes.route(shard);
        let said = self
            .words
            .iter()
            .filter(|it| it.id == *id && route.members.contains(&it.member) && it.source.shard == shard);
        // A process that has been replaced may have missed deploys, and any other witness knows that it was.
        let is_replaced =
            |own: &Attendance| said.clone().flat_map(|it| &it.attendance).any(|other| own.is_outdated_by(other));
        let is_current = |it: &&Word| it.source.reign >= route.reign && !it.attendance.iter().any(is_replaced);
        let current = Vec::from_iter(said.clone().filter(is_current));
        let first = current.first()?.source;
        let is_enough =
            current.len() + QUORUM > first.voters && current.iter().all(|it| it.source.membership == first.membership);
        is_enough.then(|| current.into_iter().flat_map(|it| &it.copy).max_by_key(|copy| copy.version))
    }

    fn members_with(&self, key: CodeKey) -> impl Iterator<Item = NodeId> {
        let has_it = move |word: &&Word| word.copy.as_ref().and_then(|copy| copy.code.key()) == Some(key);
        self.words.iter().filter(has_it).map(|word| word.member)
    }
}

enum Found {
    /// This node has a fresh replica of it, or the shard has the newest code already.
    AtHome,
    /// With its key, if it is from the node's store.
    Copy(Ranked, Option<CodeKey>),
    Nothing,
}

/// Whom a lookup asks, if it still lacks an answer.
#[derive(Clone, Copy)]
struct Asks {
    members: bool,
    home: bool,
}

/// Longer in a large cluster, where the script's home may have every node to answer.
fn lookup_time(cx: &Context) -> Micros {
    LOOKUP_TIME + 3 * cx.link.crowd_interval()
}

impl Owner {
    pub(in crate::owner) fn wait_for_script(
        &mut self,
        line: impl Into<Line>,
        creator: &Name,
        script: &Name,
        work: Work,
        cx: &mut Context,
    ) {
        let (line, now) = (line.into(), cx.link.now);
        self.schedule.queues.park(line.clone()).insert(0, work);
        let life = line.closed_object().and_then(|id| self.books.life_of(id));
        let lookups = &mut self.code.lookups;
        lookups.last_number += 1;
        let number = *lookups.numbers.entry((creator.clone(), script.clone())).or_insert(lookups.last_number);
        let lookup = lookups.all.entry(number).or_insert_with(|| {
            let home = cx.link.routes.shard_of(&homes(creator, script).next().expect("every script has a home").0);
            lookups.windows.entry(home).or_default().queued.push_back(number);
            let (creator, script, objects, words) = (creator.clone(), script.clone(), Vec::new(), Vec::new());
            Lookup { creator, script, home, since: now, stage: Stage::Queued, due: None, objects, words }
        });
        lookup.objects.push((line, life, now));
        let home = lookup.home;
        lookups.fill_window(home, now);
    }

    /// The code that a member has named, once this node has it in memory.
    fn copied_code(
        &mut self,
        number: u64,
        lookup: &Lookup,
        code: &CopiedCode,
        asks: Asks,
        cx: &mut Context,
    ) -> Option<Arc<Script>> {
        let key = match code {
            CopiedCode::Whole(script) => return Some(script.clone()),
            CopiedCode::Key(key) => *key,
            CopiedCode::Left | CopiedCode::Sealed(_) => return None,
        };
        if cx.code.loaded(key).is_none() && (!cx.code.load(key, cx.link.now) || asks.home) {
            let others = lookup.members_with(key).filter(|member| *member != cx.link.me);
            cx.code.load_from(key, others.take(if asks.home { usize::MAX } else { 1 }));
        }
        let script = cx.code.loaded(key).cloned();
        if script.is_none() {
            self.code.lookups.loading.entry(key).or_default().push(number);
        }
        script
    }

    /// What fresh reads have found, or else the members. `None` while that is under way.
    fn look_up(&mut self, number: u64, lookup: &Lookup, asks: Asks, cx: &mut Context) -> Option<Found> {
        let Lookup { creator, script, since, .. } = lookup;
        let (now, need, mut is_known) = (cx.link.now, Need::of_state(None, *since, self.books.since), true);
        let bound = self.code.scripts.position(creator, script).and_then(|it| self.books.kinds[it as usize].code);
        for (id, is_own) in homes(creator, script) {
            if !is_own && bound.is_some_and(|code| code.rank.0) {
                break;
            }
            let has_replica = asks.home || cx.replicas.newest(&id).is_some();
            let counts = |it: &Owner, version, is_live| !it.passes_over(creator, script, (is_own, version), is_live);
            let miss = match has_replica.then(|| cx.replicas.look(&id, need, &mut cx.link)) {
                Some(Ok((view, _))) => match &view.object {
                    Some(it) if counts(self, it.version, is_live(&it.state)) => {
                        return is_known.then_some(Found::AtHome);
                    }
                    _ => continue,
                },
                Some(Err(miss)) => Some(miss),
                None => None,
            };
            let held = bound.filter(|code| code.rank.0 == is_own).map(|code| code.rank.1);
            match lookup.copy_of(&id, cx) {
                Some(Some(copy)) if Some(copy.version) <= held => return is_known.then_some(Found::AtHome),
                Some(Some(ScriptCopy { version, code })) => match self.copied_code(number, lookup, code, asks, cx) {
                    Some(whole) if !counts(self, *version, !is_deleted(&whole)) => continue,
                    Some(whole) => return is_known.then(|| Found::Copy(((is_own, *version), whole), code.key())),
                    None => {}
                },
                Some(None) => continue,
                None => {}
            }
            is_known = false;
            if let Some(miss) = miss.filter(|_| asks.home) {
                cx.replicas.fetch(
                    &id,
                    miss,
                    Some((Waiter::Scripts(self.books.shard, number), now + lookup_time(cx))),
                    now,
                );
            }
            if asks.members {
                let members = cx.link.routes.members(cx.link.routes.shard_of(&id)).to_vec();
                let (shard, reign, lookup) = (self.books.shard, self.books.reign, (creator.clone(), script.clone()));
                let question = Box::new(CopyQuestion { id, shard, reign, lookup, since: *since, held });
                members.into_iter().for_each(|member| cx.link.send(member, PeerMessage::WantCopy(question.clone())));
            }
        }
        is_known.then_some(Found::Nothing)
    }

    pub fn handle_copy(
        &mut self,
        from: NodeId,
        question: CopyQuestion,
        source: CopySource,
        copy: Option<ScriptCopy>,
        attendance: Option<Attendance>,
    ) {
        let lookups = &mut self.code.lookups;
        let Some(&number) = lookups.numbers.get(&question.lookup) else { return };
        let lookup = lookups.all.get_mut(&number).expect("each number has its lookup");
        if (question.reign, question.since) == (self.books.reign, lookup.since)
            && matches!(lookup.stage, Stage::Asking { .. })
        {
            lookup.words.retain(|word| (&word.id, word.member) != (&question.id, from));
            lookup.words.push(Word { id: question.id, member: from, source, copy, attendance });
            lookups.stir(number);
        }
    }

    pub fn handle_script_fetched(&mut self, number: u64) {
        if self.code.lookups.all.get(&number).is_some_and(|lookup| matches!(lookup.stage, Stage::Asking { .. })) {
            self.code.lookups.stir(number);
        }
    }

    /// Returns the lookup's creator and script, and the lines that have waited for it, if it has ended.
    pub(in crate::owner) fn advance_lookup(
        &mut self,
        number: u64,
        cx: &mut Context,
    ) -> Option<(Name, Name, Vec<Served>)> {
        let mut lookup = self.code.lookups.all.remove(&number)?;
        if let Some(due) = lookup.due.take() {
            self.code.lookups.alarms.cancel(due, number);
        }
        let failure = match self.continue_lookup(number, &mut lookup, cx) {
            Progress::Waits(due) => {
                self.code.lookups.all.insert(number, lookup);
                self.code.lookups.look_again(number, due);
                return None;
            }
            Progress::Ends(failure) => failure,
        };
        let Lookup { creator, script, since: first, objects, .. } = lookup;
        self.code.lookups.numbers.remove(&(creator.clone(), script.clone()));
        if self.code.lookups.all.is_empty() {
            self.code.lookups = Lookups {
                last_number: self.code.lookups.last_number,
                repeats: self.code.lookups.repeats.take(),
                ..Lookups::default()
            };
        }
        // One that joined later may have followed a deploy that the reads missed, so it looks again.
        let failure_for = |since| failure.clone().filter(|error| error.code != Code::NotFound || since == first);
        let served = objects.into_iter().map(|(line, life, since)| Served { line, life, failure: failure_for(since) });
        Some((creator, script, served.collect()))
    }

    fn continue_lookup(&mut self, number: u64, lookup: &mut Lookup, cx: &mut Context) -> Progress {
        let (now, began, mut next_asking) = match &lookup.stage {
            Stage::Queued => unreachable!("a queued lookup has no alarm"),
            Stage::Asking { began, next_asking } => (cx.link.now, *began, *next_asking),
            Stage::Keeping { found, key, is_kept } => {
                let (found, key) = (found.clone(), is_kept.then_some(*key));
                return self.end_with(lookup, Some(found), key, cx);
            }
        };
        let asks_home_at = began + MEMBERS_LEAD;
        let (ends_at, members) = (began + lookup_time(cx), self.code.lookups.takes_turn(&mut next_asking, cx));
        lookup.stage = Stage::Asking { began, next_asking };
        let asks = Asks { members: members && now < ends_at, home: (asks_home_at..ends_at).contains(&now) };
        let found = self.look_up(number, lookup, asks, cx);
        if found.is_none() && now < ends_at {
            return Progress::Waits(next_asking.min(if asks.home { ends_at } else { asks_home_at }));
        }
        self.code.lookups.leave_window(lookup.home, found.is_none(), now);
        let (found, key) = match found {
            None => {
                let why = format!("the server that keeps script {} did not answer", lookup.script);
                return Progress::Ends(Some(Code::Refused.because(why)));
            }
            Some(Found::Nothing) => return Progress::Ends(Some(no_such_script(&lookup.script))),
            Some(Found::Copy(found, key)) => (Some(found), key),
            Some(Found::AtHome) => (self.first_copy_for(lookup, cx), None),
        };
        let Some(found) = found.clone().filter(|(_, script)| self.should_store(script)) else {
            return self.end_with(lookup, found, None, cx);
        };
        let key = key.filter(|key| cx.code.touch(*key, now)).unwrap_or_else(|| {
            let sealed = found.1.seal();
            let key = sealed.key();
            cx.code.put(key, || sealed, now);
            key
        });
        self.code.keeping.keep(key, Keeper::Lookup(number));
        lookup.stage = Stage::Keeping { found, key, is_kept: false };
        Progress::Waits(now + KEEPING_TIME)
    }

    /// What the node's replicas have, if the kind has no code yet. `rebind` serves any other.
    fn first_copy_for(&mut self, Lookup { creator, script, .. }: &Lookup, cx: &Context) -> Option<Ranked> {
        let is_bound =
            self.code.scripts.position(creator, script).is_some_and(|it| self.books.kinds[it as usize].code.is_some());
        let kind = Kind { creator: creator.clone(), script: Some(script.clone()), code: None };
        if is_bound { None } else { self.best_copy(&kind, cx) }
    }

    fn should_store(&self, script: &Script) -> bool {
        is_worth_storing(script) && self.books.scripts.get(&script.hash).is_none()
    }

    /// `kept` is the code's key, if a quorum has that on disk.
    fn end_with(
        &mut self,
        lookup: &Lookup,
        found: Option<Ranked>,
        kept: Option<CodeKey>,
        cx: &mut Context,
    ) -> Progress {
        let position = self.kind(&lookup.creator, &Some(lookup.script.clone()), cx);
        if let Some((rank, script)) = found.filter(|(rank, _)| self.is_better(position, *rank)) {
            let (hash, is_to_be_stored) = (script.hash, self.should_store(&script));
            if let Some(key) = kept.filter(|_| self.books.scripts.get(&hash).is_none()) {
                cx.link.witness.note_path(FastPath::StoredCode);
                self.change_script_row(hash, Some(Arc::new(script.outline(key))), cx);
            }
            self.bind(position, (rank, script), cx);
            if is_to_be_stored {
                self.code.keeping.let_leave(hash);
            }
        }
        self.rebind(position, cx);
        self.code.scripts.kinds[position as usize].looked_up_at = lookup.since;
        Progress::Ends(None)
    }
}

enum Progress {
    /// Until this time at the latest.
    Waits(Micros),
    Ends(Option<Error>),
}
