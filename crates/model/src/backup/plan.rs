//! A restore's requests, stage by stage, from its file. Whoever drives it sends them, and reports those that are refused.

use super::blocks::{BLOCK_BYTES, Block, Extent, Scanner, map_in_parallel, place};
use super::file::{self, Header, Line, SetAside, Summary};
use super::restoring::{Mail, Round, are_inseparable, batched, history_rounds};
use super::{
    Answer, Backup, Key, Plans, Script, Small, Source, Transfer, UNKNOWN_VERSION, address_of, shard_addresses,
};
use crate::archive::{self, Ask, Slots};
use crate::protocol::{Op, Outcome, Reply};
use crate::source::unmarked;
use crate::{Code, Error, Items, Map, Name, Packed, Set, ShardMap, Slot, script_object_id};
use std::collections::VecDeque;
use std::io::{self, Read, Seek, SeekFrom};
use std::sync::Mutex;

/// Stands in for a script that cannot be compiled. Its objects then keep what fails, and do not skip their `_init`.
const STAND_IN: &str = "-- This script could not be restored. Deploy it again.
return { _init = function() error(\"this script could not be restored\") end }
";

/// The first format whose scripts say which rule for tables they follow.
const FIRST_WITH_MARKS: u32 = 7;

/// An owner does a batch in about a third of a millisecond.
const BATCH_LEN: usize = 400;
/// More would only wait for the one that reads the file.
const THREADS_MAX: usize = 16;

type Check = fn(&Line) -> Result<(), Error>;
pub type Request = (Name, Op);
/// Requests that may go in any order. All must be answered before the next stage begins.
pub type Stage<'a> = Box<dyn Iterator<Item = io::Result<Request>> + 'a>;

/// Whether a restore goes on after this refusal, through [`Restore::note_undone`]. It is for what the request holds, or is a
/// `conflict` since its shard has split.
pub fn can_go_on_after(error: &Error) -> bool {
    matches!(
        error.code,
        Code::Invalid | Code::Limit | Code::NotFound | Code::Exists | Code::ScriptError | Code::Conflict
    )
}

pub fn requests_in(op: &Op) -> u64 {
    match op {
        Op::Backup(request) if let Backup::Batch(batch) = &**request => batch.len() as u64,
        _ => 1,
    }
}

/// Whether all of a request has been done.
pub fn is_done(op: &Op, outcome: &Outcome) -> bool {
    match op {
        Op::Backup(request) if let Backup::Batch(batch) = &**request => {
            *outcome == Ok(Reply::Version(batch.len() as u64))
        }
        _ => outcome.is_ok(),
    }
}

/// What the first reading keeps of one block.
struct Survey {
    extent: Extent,
    /// All but the objects that have no plans, the keys and the answers other than refusals, each with its number.
    lines: Vec<(u64, Line)>,
    set_aside: Vec<SetAside>,
    first_unread: Option<u64>,
    highest_version: u64,
}

impl Survey {
    fn of(block: Block, check: Check) -> Survey {
        let (mut lines, mut set_aside, mut first_unread, mut highest_version) = (Vec::new(), Vec::new(), None, 0);
        for (number, text) in block.lines() {
            let (line, fault) = block.parse((number, text)).unwrap_or_else(|unread| {
                first_unread.get_or_insert(number);
                (None, Some(unread))
            });
            set_aside.extend(fault);
            let Some(mut line) = line else { continue };
            if let Err(error) = check(&line) {
                set_aside.push(SetAside::of(place(number, line.object()), &error.message, &line));
                continue;
            }
            // The bulk of a record is read again when it is sent.
            match &mut line {
                Line::Object { contents, plans, .. } => {
                    highest_version = contents.version.max(highest_version);
                    (contents.state, contents.items) = (Packed::NIL, Items::NONE);
                    plans.iter_mut().flat_map(|plans| &mut plans.timers).for_each(|timer| timer.args = Packed::NIL);
                }
                Line::Store { part, .. } => part.entries = Vec::new(),
                Line::Delivery { delivery, .. } => delivery.args = Packed::NIL,
                _ => {}
            }
            if !matches!(
                line,
                Line::Object { plans: None, .. } | Line::Key(_) | Line::Answer(Answer { outcome: Ok(_), .. })
            ) {
                lines.push((number, line));
            }
        }
        Survey { extent: block.extent, lines, set_aside, first_unread, highest_version }
    }
}

enum Step {
    Deploys(usize),
    StandIns,
    ObjectsAndKeys,
    Belongings,
    Batches(Vec<Request>),
    Starts,
    /// The parts of a restore wait for each other.
    Meeting(archive::Stage),
}

/// What a first reading keeps of the file. Objects, keys and handlers may be many, so they are read again.
pub struct Restore<F> {
    file: F,
    /// In the order of their hashes. A file has each shard in one run, and this keeps all the new shards busy at once.
    blocks: Vec<Extent>,
    threads: usize,
    pub batch_len: usize,
    /// It is one part of a restore from an archive.
    is_part: bool,
    pub header: Header,
    pub summary: Summary,
    /// The records that cannot be restored, so far.
    pub set_aside: Vec<SetAside>,
    /// Every new shard starts from these, so that no key comes back to life and no version goes back.
    clock_ms: u64,
    /// It is above every version in the backup, and below every restored object's.
    revision: u64,
    scripts: Vec<Script>,
    /// The objects of the scripts whose current version was refused.
    refused_scripts: Set<Name>,
    sources: Map<u128, Source>,
    mail: Mail,
    transfers: Vec<Transfer>,
    /// Timers, deliveries and parts of stores.
    belonging_count: u64,
    /// The objects that have anything to run, or a store.
    dormant: Set<Name>,
    /// The numbers of the lines with their plans, handlers, deliveries and stores.
    belonging_lines: Set<u64>,
    /// Those of their own lines, which are found as the objects are sent.
    dormant_lines: Mutex<Set<u64>>,
    steps: VecDeque<Step>,
    /// What the last stage's batches left undone.
    leftovers: Round,
    /// What the last stage sent to shards that had split.
    stray_keys: Vec<Key>,
    stray_transfers: Vec<Transfer>,
}

fn request(id: Name, request: Backup) -> Request {
    (id, Op::Backup(Box::new(request)))
}

fn restore_key(key: Key, addresses: &[Name], map: &ShardMap) -> (Name, Backup) {
    (address_of(key.slot, addresses, map).clone(), Backup::Small(Small::Key(Box::new(key))))
}

fn requests_of(round: Round) -> Vec<Request> {
    round.into_iter().map(|(id, it)| request(id, it)).collect()
}

/// A script's versions go in the order of their deploys. They then come to the front in the order in which they last ran.
fn deploys_of(script: &Script) -> Vec<&String> {
    let older = script.older.iter().rev().filter_map(|at| script.versions.get(*at));
    let last = Vec::from_iter(older.chain(&script.previous).chain([&script.source]));
    // A release's code and today's may be two versions of one source. They become one, in the later one's place.
    let is_latest = |(at, source): &(usize, &String)| {
        script.versions[at + 1..].iter().all(|later| unmarked(later) != unmarked(source))
    };
    let mut sources = Vec::from_iter(script.versions.iter().enumerate().filter(is_latest).map(|(_, source)| source));
    if !sources.ends_with(&last) {
        sources.extend(last);
    }
    sources
}

fn deploy(id: Name, source: &str, is_unversioned: bool) -> Request {
    (id, Op::RestoreScript { source: source.into(), is_unversioned })
}

fn is_unversioned(script: &Script, source: &String) -> bool {
    script.versions.iter().rposition(|it| it == source).and_then(|at| script.state_versions.get(at)) == Some(&1)
}

fn id_of(script: &Script) -> Name {
    script_object_id(&script.creator, &script.name)
}

/// A request for each shard, which names the slots that the map gives it. One that has split since answers `conflict`.
fn to_every_shard(map: &ShardMap, make: impl Fn((Slot, Slot)) -> Backup) -> Vec<Request> {
    shard_addresses(map).into_iter().zip(map.slot_ranges()).map(|(id, slots)| request(id, make(slots))).collect()
}

impl<F: Read + Seek + Send> Restore<F> {
    /// Reads the whole file, and checks each record.
    pub fn read(file: F) -> io::Result<Restore<F>> {
        Restore::read_with(file, |_| Ok(()))
    }

    /// The same, and also sets aside the records that `check` refuses.
    pub fn read_with(mut file: F, check: Check) -> io::Result<Restore<F>> {
        let block_count = file.seek(SeekFrom::End(0))?.div_ceil(BLOCK_BYTES) as usize;
        let threads =
            std::thread::available_parallelism().map_or(1, usize::from).min(block_count).clamp(1, THREADS_MAX);
        file.rewind()?;
        let mut scanner = Scanner::new(&mut file);
        let mut surveys = map_in_parallel(&mut scanner, threads, |block| Survey::of(block, check))?;
        let (mut header, summary) = scanner.finish(surveys.iter().find_map(|survey| survey.first_unread))?;

        let mut blocks = Vec::from_iter(surveys.iter().map(|survey| survey.extent));
        blocks.sort_unstable_by_key(|extent| extent.hash);
        let mut set_aside = Vec::from_iter(surveys.iter_mut().flat_map(|survey| survey.set_aside.drain(..)));
        let mut highest_version = surveys.iter().map(|survey| survey.highest_version).max().unwrap_or(0);
        let (mut scripts, mut transfers, mut counters, mut belonging_count) = (Vec::new(), Vec::new(), None, 0);
        let (mut sources, mut mail) = (Map::default(), Mail::default());
        let (mut dormant, mut belonging_lines) = (Set::default(), Set::default());
        for (number, line) in surveys.into_iter().flat_map(|survey| survey.lines) {
            if matches!(line, Line::Object { .. } | Line::Store { .. } | Line::Delivery { .. } | Line::Handler { .. }) {
                belonging_lines.insert(number);
            }
            match line {
                Line::Counters { clock_ms, revision } => counters = Some((clock_ms, revision)),
                Line::Script(script) => scripts.push(script),
                Line::Object { id, plans, .. } => {
                    belonging_count += plans.map_or(0, |plans| plans.timers.len() as u64);
                    dormant.insert(id);
                }
                Line::Store { object, .. } | Line::Delivery { object, .. } => {
                    belonging_count += 1;
                    dormant.insert(object);
                }
                Line::Letter(letter) => {
                    dormant.insert(letter.from.clone());
                    mail.add(letter);
                }
                Line::Transfer(transfer) => {
                    highest_version = transfer.record.version.max(highest_version);
                    transfers.push(transfer);
                }
                Line::Source(mut source) => {
                    source.is_unversioned |= header.format == file::OLDEST_FORMAT;
                    sources.insert(source.hash, source);
                }
                Line::Handler { ref object, code, .. } if !sources.contains_key(&code) => {
                    set_aside.push(SetAside::of(format!("a handler of {object}"), "its source is missing", &line));
                }
                Line::Handler { object, .. } => drop(dormant.insert(object)),
                Line::Answer(answer) => mail.add_refusal(answer),
                Line::LanternfallBackup(_) | Line::Key(_) | Line::Send { .. } | Line::End { .. } => {}
            }
        }
        // An earlier release's command names its own format, whatever the world holds.
        let mut texts = scripts.iter().flat_map(|script| &script.versions).chain(sources.values().map(|it| &it.text));
        if texts.any(|text| unmarked(text) != text) {
            header.format = header.format.max(FIRST_WITH_MARKS);
        }
        // Before format 5 a shard's clock began at 0, so it had yet to reach the wall clock's reading.
        let Header { unix_ms, .. } = header;
        let (clock_ms, revision) = counters.unwrap_or((unix_ms.try_into().unwrap_or(0), highest_version));
        Ok(Restore {
            file,
            blocks,
            threads,
            batch_len: BATCH_LEN,
            is_part: false,
            header,
            summary,
            set_aside,
            clock_ms,
            revision: revision + 1,
            scripts,
            refused_scripts: Set::default(),
            sources,
            mail,
            transfers,
            belonging_count,
            dormant,
            belonging_lines,
            dormant_lines: Mutex::default(),
            steps: VecDeque::new(),
            leftovers: Round::new(),
            stray_keys: Vec::new(),
            stray_transfers: Vec::new(),
        })
    }

    /// These come before any stage, and may be repeated.
    pub fn beginning(&self, map: &ShardMap) -> Vec<Request> {
        to_every_shard(map, |slots| Backup::BeginRestore { slots, clock_ms: self.clock_ms, revision: self.revision })
    }

    /// Makes this one part of a restore, whose file has the records of these slots and the mail of all.
    pub fn share(&mut self, slots: Slots) {
        self.is_part = true;
        self.mail.own_slots = Some(slots);
    }

    /// These follow the beginning, and may be repeated. A backup of format 7 or earlier has none, so any cluster can take it.
    pub fn terms(&self, map: &ShardMap) -> Vec<Request> {
        let Some(history_since_ms) = self.header.history_since_ms else { return Vec::new() };
        to_every_shard(map, |slots| Backup::Archive(Ask::Restore { slots, history_since_ms }))
    }

    /// For a world that was archived, whose newest moment that can be restored is this one until it is archived again.
    pub fn age_of_archive(&self, map: &ShardMap) -> Vec<Request> {
        let unix_ms = self.header.unix_ms.try_into().unwrap_or(0);
        to_every_shard(map, |_| Backup::Archive(Ask::Restorable { revision: 0, unix_ms }))
    }

    /// A part's stages pause at each meeting. This goes on, and says what all the parts must first have ended.
    pub fn pass_meeting(&mut self) -> Option<archive::Stage> {
        let &Step::Meeting(stage) = self.steps.front()? else { return None };
        self.steps.pop_front().map(|_| stage)
    }

    /// These come after the last stage, and may be repeated.
    pub fn ending(&self, map: &ShardMap) -> Vec<Request> {
        to_every_shard(map, |slots| Backup::FinishRestore { slots })
    }

    /// Plans the stages, and says about how many requests they have, counting those inside batches.
    pub fn plan(&mut self, map: &ShardMap) -> u64 {
        let deploys = Vec::from_iter(self.scripts.iter().map(|script| deploys_of(script).len()));
        let letters = self.mail.rounds(self.header.unix_ms.try_into().unwrap_or(0));
        let batches = history_rounds(std::mem::take(&mut self.transfers), map).into_iter().chain(letters);
        let batches = Vec::from_iter(batches.map(requests_of));
        let others = deploys.iter().sum::<usize>() + batches.iter().map(Vec::len).sum::<usize>() + self.dormant.len();
        self.steps.extend((0..deploys.into_iter().max().unwrap_or(0)).map(Step::Deploys));
        use archive::Stage::{Belongings, Letters, ObjectsAndKeys, Scripts, Started};
        self.steps.extend([
            Step::StandIns,
            Step::Meeting(Scripts),
            Step::ObjectsAndKeys,
            Step::Meeting(ObjectsAndKeys),
        ]);
        self.steps.extend([Step::Belongings, Step::Meeting(Belongings)]);
        self.steps.extend(batches.into_iter().map(Step::Batches));
        self.steps.extend([Step::Meeting(Letters), Step::Starts, Step::Meeting(Started)]);
        self.steps.retain(|step| self.is_part || !matches!(step, Step::Meeting(_)));
        let Summary { objects, keys, suspended_handlers, .. } = self.summary;
        others as u64 + self.belonging_count + objects + keys + suspended_handlers
    }

    /// Takes note of a request of the last stage that has not been done. It is sent again, or set aside.
    pub fn note_undone(&mut self, (id, op): Request, outcome: &Outcome) {
        if let Op::Backup(request) = &op
            && let Backup::Batch(batch) = &**request
        {
            // By itself each finds its shard after a split, waits for its script, or gets an error of its own.
            let done = if let Ok(Reply::Version(done)) = outcome { *done as usize } else { 0 };
            for run in batch.get(done..).unwrap_or_default().chunk_by(are_inseparable) {
                match run {
                    [(object, _), _, ..] if *object != id => {
                        self.leftovers.push((object.clone(), Backup::Batch(run.into())))
                    }
                    _ => self.leftovers.extend(run.iter().cloned().map(|(id, it)| (id, Backup::Small(it)))),
                }
            }
            return;
        }
        let Err(error) = outcome else { return };
        if let (Op::Backup(request), Code::Conflict) = (&op, error.code) {
            match &**request {
                Backup::Small(Small::Key(key)) => return self.stray_keys.push(*key.clone()),
                Backup::RestoreHistory(transfers) => return self.stray_transfers.extend_from_slice(transfers),
                _ => {}
            }
        }
        if let Op::RestoreScript { source, .. } = &op
            && self.scripts.iter().any(|script| script.source == *source && id_of(script) == id)
        {
            self.refused_scripts.insert(id.clone());
        }
        let part = match &op {
            Op::Backup(request) => match **request {
                Backup::Small(Small::Object { .. }) => "the object",
                Backup::RestoreHandler { .. } => "a suspended handler of",
                Backup::RestoreStore(_) => "part of a store of",
                Backup::Small(Small::Timer(_)) => "a timer of",
                Backup::RestoreDelivery(_) => "a failed or retried delivery of",
                Backup::Small(Small::Start { .. }) => "the start of",
                _ => "a record for",
            },
            _ => "a version of",
        };
        self.set_aside.push(SetAside::of(format!("{part} {id}"), &error.message, &op));
    }

    /// Strays go before anything else, which keeps each object's history in order.
    fn reroute_strays(&mut self, map: &ShardMap) {
        if !self.leftovers.is_empty() {
            self.steps.push_front(Step::Batches(requests_of(std::mem::take(&mut self.leftovers))));
        }
        if self.stray_keys.is_empty() && self.stray_transfers.is_empty() {
            return;
        }
        let shards = shard_addresses(map);
        let keys = self.stray_keys.drain(..).map(|key| restore_key(key, &shards, map));
        let rounds = history_rounds(std::mem::take(&mut self.stray_transfers), map).into_iter().chain([keys.collect()]);
        rounds.rev().for_each(|round| self.steps.push_front(Step::Batches(requests_of(round))));
    }

    pub fn next_stage(&mut self, map: &ShardMap) -> Option<Stage<'_>> {
        self.reroute_strays(map);
        let (is_first, revision) = (self.header.format == file::OLDEST_FORMAT, self.revision);
        let step = self.steps.pop_front_if(|step| !matches!(step, Step::Meeting(_)))?;
        let Restore { scripts, refused_scripts, sources, mail, dormant, belonging_lines, dormant_lines, .. } = self;
        let (sources, mail, dormant, dormant_lines) = (&*sources, &*mail, &*dormant, &*dormant_lines);
        let dormant_lines = || dormant_lines.lock().expect("no thread has panicked");
        let (file, blocks, threads, batch_len) = (&mut self.file, &self.blocks, self.threads, self.batch_len);
        let reading = Reading { file, blocks, threads, batch_len, map: map.clone() };
        Some(match step {
            Step::Deploys(round) => Box::new(scripts.iter().filter_map(move |script| {
                deploys_of(script)
                    .get(round)
                    .map(|source| Ok(deploy(id_of(script), source, is_first || is_unversioned(script, source))))
            })),
            Step::StandIns => Box::new(refused_scripts.iter().map(|id| Ok(deploy(id.clone(), STAND_IN, false)))),
            Step::Meeting(_) => unreachable!("`pass_meeting` takes those"),
            Step::Batches(requests) => Box::new(requests.into_iter().map(Ok)),
            Step::ObjectsAndKeys => {
                let (map, shards) = (map.clone(), shard_addresses(map));
                reading.stage(
                    |_| true,
                    move |number, line, round| match line {
                        Line::Object { id, contents: object, .. } => {
                            let is_dormant = dormant.contains(&id);
                            if is_dormant {
                                dormant_lines().insert(number);
                            }
                            round.push((id, Backup::Small(Small::Object { object, is_dormant })));
                        }
                        Line::Key(mut key) => {
                            if let Ok(Reply::Transferred { to_version: it @ UNKNOWN_VERSION, .. }) = &mut key.outcome {
                                *it = revision;
                            }
                            round.push(restore_key(key, &shards, &map))
                        }
                        Line::Answer(answer) => round.extend(mail.restore_answer(answer)),
                        _ => {}
                    },
                )
            }
            Step::Belongings => reading.stage(
                |number| belonging_lines.contains(&number),
                |_, line, round| match line {
                    Line::Handler { object, code, frame, caller } if let Some(code) = sources.get(&code) => {
                        let caller = caller.and_then(|letter| mail.newly_keyed(letter));
                        round.push((object, Backup::RestoreHandler { frame, code: code.clone(), caller }));
                    }
                    Line::Delivery { object, delivery } => {
                        round.push((object, Backup::RestoreDelivery(Box::new(delivery))))
                    }
                    Line::Store { object, part } => round.push((object, Backup::RestoreStore(part))),
                    Line::Object { id, plans: Some(plans), .. } => round
                        .extend(plans.timers.into_iter().map(|timer| (id.clone(), Backup::Small(Small::Timer(timer))))),
                    _ => {}
                },
            ),
            Step::Starts => {
                let lines = std::mem::take(&mut *dormant_lines());
                reading.stage(
                    move |number| lines.contains(&number),
                    |_, line, round| {
                        if let Line::Object { id, plans, .. } = line {
                            let Plans { awaits_init, watches, .. } = plans.unwrap_or_default();
                            round.push((id, Backup::Small(Small::Start { awaits_init, watches })));
                        }
                    },
                )
            }
        })
    }
}

/// Another pass through the file.
struct Reading<'a, F> {
    file: &'a mut F,
    blocks: &'a [Extent],
    threads: usize,
    batch_len: usize,
    map: ShardMap,
}

impl<'a, F: Read + Seek + Send> Reading<'a, F> {
    /// The requests that `add` makes of the lines with wanted numbers. One is an error if the file has been written over.
    fn stage(
        self,
        is_wanted: impl Fn(u64) -> bool + Sync + 'a,
        add: impl Fn(u64, Line, &mut Round) + Sync + 'a,
    ) -> Stage<'a> {
        let Reading { file, blocks, threads, batch_len, map } = self;
        let addresses = shard_addresses(&map);
        let requests_of_block = move |block: Block| {
            let mut round = Round::new();
            for (number, text) in block.lines().filter(|(number, _)| is_wanted(*number)) {
                if let Ok((Some(line), _)) = block.parse((number, text)) {
                    add(number, line, &mut round);
                }
            }
            requests_of(batched(round, batch_len, &map, &addresses))
        };
        Box::new(blocks.chunks(threads).flat_map(move |extents| {
            match map_in_parallel(extents.iter().map(|extent| extent.read(file)), extents.len(), &requests_of_block) {
                Ok(requests) => requests.into_iter().flatten().map(Ok).collect(),
                Err(error) => vec![Err(error)],
            }
        }))
    }
}
