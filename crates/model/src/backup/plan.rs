//! A restore's requests, stage by stage, from its file. Whoever drives it sends them, and reports those that are refused.

use super::file::{self, Header, Line, SetAside, Summary};
use super::restoring::{Mail, Round, history_rounds};
use super::{Backup, Key, Plans, Script, Source, Transfer, address_of, shard_addresses};
use crate::protocol::Op;
use crate::{Code, Error, Map, Name, Set, ShardMap, Slot, script_object_id};
use std::collections::VecDeque;
use std::io::{self, BufReader, Read, Seek};

/// Stands in for a script that cannot be compiled. Its objects then keep what fails, and do not skip their `_init`.
const STAND_IN: &str = "-- This script could not be restored. Deploy it again.
return { _init = function() error(\"this script could not be restored\") end }
";

pub type Request = (Name, Op);
/// Requests that may go in any order. All must be answered before the next stage begins.
pub type Stage<'a> = Box<dyn Iterator<Item = io::Result<Request>> + 'a>;

/// Whether a restore goes on after this refusal, through [`Restore::refuse`]. It is for what the request holds, or is a
/// `conflict` since its shard has split.
pub fn can_go_on_after(error: &Error) -> bool {
    matches!(
        error.code,
        Code::Invalid | Code::Limit | Code::NotFound | Code::Exists | Code::ScriptError | Code::Conflict
    )
}

enum Step {
    Deploys(usize),
    StandIns,
    ObjectsAndKeys,
    Belongings,
    Batches(Vec<Request>),
    Starts,
}

/// What a first reading keeps of the file. Objects, keys and handlers may be many, so they are read again.
pub struct Restore<F> {
    file: F,
    checksum: String,
    pub header: Header,
    pub summary: Summary,
    /// The records that cannot be restored, so far.
    pub set_aside: Vec<SetAside>,
    /// Every new shard starts from these, so that no key comes back to life and no version goes back.
    clock_ms: u64,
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
    steps: VecDeque<Step>,
    /// What the last stage sent to shards that had split.
    stray_keys: Vec<Key>,
    stray_transfers: Vec<Transfer>,
}

fn request(id: Name, request: Backup) -> Request {
    (id, Op::Backup(Box::new(request)))
}

fn requests_of(round: Round) -> Vec<Request> {
    round.into_iter().map(|(id, it)| request(id, it)).collect()
}

/// A script's versions go in the order of their deploys. They then come to the front in the order in which they last ran.
fn deploys_of(script: &Script) -> Vec<&String> {
    let older = script.older.iter().rev().filter_map(|at| script.versions.get(*at));
    let last = Vec::from_iter(older.chain(&script.previous).chain([&script.source]));
    // A release's code and today's may be two versions of one source. They become one, in the later one's place.
    let is_latest = |(at, source): &(usize, &String)| !script.versions[at + 1..].contains(source);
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
    let last_slots = map.shards.iter().skip(1).map(|next| next.first_slot - 1).chain([Slot::MAX]);
    let slots = map.shards.iter().map(|shard| shard.first_slot).zip(last_slots);
    shard_addresses(map).into_iter().zip(slots).map(|(id, slots)| request(id, make(slots))).collect()
}

impl<F: Read + Seek> Restore<F> {
    /// Reads the whole file, and checks each record.
    pub fn read(mut file: F) -> io::Result<Restore<F>> {
        let (mut header, (mut summary, mut checksum, mut counters)) = (Header::default(), Default::default());
        let (mut set_aside, mut scripts, mut transfers) = (Vec::new(), Vec::new(), Vec::new());
        let (mut sources, mut mail, mut dormant) = (Map::default(), Mail::default(), Set::default());
        let (mut belonging_count, mut highest_version) = (0, 0);
        file.rewind()?;
        for read in file::read(BufReader::new(&mut file)) {
            let (line, fault) = read?;
            set_aside.extend(fault);
            let Some(line) = line else { continue };
            match line {
                Line::LanternfallBackup(found) => header = found,
                Line::Counters { clock_ms, revision } => counters = Some((clock_ms, revision)),
                Line::Script(script) => scripts.push(script),
                Line::Object { id, contents, plans } => {
                    highest_version = contents.version.max(highest_version);
                    belonging_count += plans.as_ref().map_or(0, |plans| plans.timers.len() as u64);
                    dormant.extend(plans.map(|_| id));
                }
                Line::Key(_) | Line::Answer(_) | Line::Send { .. } => {}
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
                Line::End { summary: found, checksum: sum } => (summary, checksum) = (found, sum),
            }
        }
        // Before format 5 a shard's clock began at 0, so it had yet to reach the wall clock's reading.
        let Header { unix_ms, .. } = header;
        let (clock_ms, revision) = counters.unwrap_or((unix_ms.try_into().unwrap_or(0), highest_version));
        Ok(Restore {
            file,
            checksum,
            header,
            summary,
            set_aside,
            clock_ms,
            revision,
            scripts,
            refused_scripts: Set::default(),
            sources,
            mail,
            transfers,
            belonging_count,
            dormant,
            steps: VecDeque::new(),
            stray_keys: Vec::new(),
            stray_transfers: Vec::new(),
        })
    }

    /// These come before any stage, and may be repeated.
    pub fn beginning(&self, map: &ShardMap) -> Vec<Request> {
        to_every_shard(map, |slots| Backup::BeginRestore { slots, clock_ms: self.clock_ms, revision: self.revision })
    }

    /// These come after the last stage, and may be repeated.
    pub fn ending(&self, map: &ShardMap) -> Vec<Request> {
        to_every_shard(map, |slots| Backup::FinishRestore { slots })
    }

    /// Plans the stages, and says about how many requests they have.
    pub fn plan(&mut self, map: &ShardMap) -> u64 {
        let deploys = Vec::from_iter(self.scripts.iter().map(|script| deploys_of(script).len()));
        let batches = history_rounds(std::mem::take(&mut self.transfers), map).into_iter().chain(self.mail.rounds());
        let batches = Vec::from_iter(batches.map(requests_of));
        let others = deploys.iter().sum::<usize>() + batches.iter().map(Vec::len).sum::<usize>() + self.dormant.len();
        self.steps.extend((0..deploys.into_iter().max().unwrap_or(0)).map(Step::Deploys));
        self.steps.extend([Step::StandIns, Step::ObjectsAndKeys, Step::Belongings]);
        self.steps.extend(batches.into_iter().map(Step::Batches).chain([Step::Starts]));
        let Summary { objects, keys, suspended_handlers, .. } = self.summary;
        others as u64 + self.belonging_count + objects + keys + suspended_handlers
    }

    /// Takes note of a request of the last stage that was refused. It is sent again, or set aside.
    pub fn refuse(&mut self, (id, op): Request, error: &Error) {
        if let (Op::Backup(request), Code::Conflict) = (&op, error.code) {
            match &**request {
                Backup::RestoreKey(key) => return self.stray_keys.push(key.clone()),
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
                Backup::RestoreObject { .. } => "the object",
                Backup::RestoreHandler { .. } => "a suspended handler of",
                Backup::RestoreStore(_) => "part of a store of",
                Backup::RestoreTimer(_) => "a timer of",
                Backup::RestoreDelivery(_) => "a failed or retried delivery of",
                Backup::Start { .. } => "the start of",
                _ => "a record for",
            },
            _ => "a version of",
        };
        self.set_aside.push(SetAside::of(format!("{part} {id}"), &error.message, &op));
    }

    /// Strays go before anything else, which keeps each object's history in order.
    fn reroute_strays(&mut self, map: &ShardMap) {
        if self.stray_keys.is_empty() && self.stray_transfers.is_empty() {
            return;
        }
        let shards = shard_addresses(map);
        let keys =
            self.stray_keys.drain(..).map(|it| (address_of(it.slot, &shards, map).clone(), Backup::RestoreKey(it)));
        let rounds = history_rounds(std::mem::take(&mut self.stray_transfers), map).into_iter().chain([keys.collect()]);
        rounds.rev().for_each(|round| self.steps.push_front(Step::Batches(requests_of(round))));
    }

    pub fn next_stage(&mut self, map: &ShardMap) -> io::Result<Option<Stage<'_>>> {
        self.reroute_strays(map);
        let is_first = self.header.format == file::OLDEST_FORMAT;
        let Restore { file, checksum, scripts, refused_scripts, sources, mail, dormant, steps, .. } = self;
        let Some(step) = steps.pop_front() else { return Ok(None) };
        Ok(Some(match step {
            Step::Deploys(round) => Box::new(scripts.iter().filter_map(move |script| {
                deploys_of(script)
                    .get(round)
                    .map(|source| Ok(deploy(id_of(script), source, is_first || is_unversioned(script, source))))
            })),
            Step::StandIns => Box::new(refused_scripts.iter().map(|id| Ok(deploy(id.clone(), STAND_IN, false)))),
            Step::Batches(requests) => Box::new(requests.into_iter().map(Ok)),
            Step::ObjectsAndKeys => {
                let (map, shards) = (map.clone(), shard_addresses(map));
                read_again(file, checksum, move |line| match line {
                    Line::Object { id, contents: object, .. } => {
                        vec![(id.clone(), Backup::RestoreObject { object, is_dormant: dormant.contains(&id) })]
                    }
                    Line::Key(key) => vec![(address_of(key.slot, &shards, &map).clone(), Backup::RestoreKey(key))],
                    Line::Answer(answer) => mail.restore_answer(answer).into_iter().collect(),
                    _ => Vec::new(),
                })?
            }
            Step::Belongings => read_again(file, checksum, |line| match line {
                Line::Handler { object, code, frame, caller } if let Some(code) = sources.get(&code) => {
                    let caller = caller.and_then(|letter| mail.newly_keyed(letter));
                    vec![(object, Backup::RestoreHandler { frame, code: code.clone(), caller })]
                }
                Line::Delivery { object, delivery } => vec![(object, Backup::RestoreDelivery(Box::new(delivery)))],
                Line::Store { object, part } => vec![(object, Backup::RestoreStore(part))],
                Line::Object { id, plans: Some(plans), .. } => {
                    plans.timers.into_iter().map(|timer| (id.clone(), Backup::RestoreTimer(timer))).collect()
                }
                _ => Vec::new(),
            })?,
            Step::Starts => read_again(file, checksum, |line| match line {
                Line::Object { id, plans, .. } if dormant.contains(&id) => {
                    let Plans { awaits_init, watches, .. } = plans.unwrap_or_default();
                    vec![(id, Backup::Start { awaits_init, watches })]
                }
                _ => Vec::new(),
            })?,
        }))
    }
}

/// The requests that `requests` makes of the file's lines. They end with an error if the file has been written over.
fn read_again<'a>(
    file: &'a mut (impl Read + Seek),
    first_checksum: &'a str,
    requests: impl Fn(Line) -> Vec<(Name, Backup)> + 'a,
) -> io::Result<Stage<'a>> {
    file.rewind()?;
    Ok(Box::new(file::read(BufReader::new(file)).flat_map(move |read| match read {
        Ok((Some(Line::End { checksum, .. }), _)) if checksum != first_checksum => {
            vec![Err(io::Error::other("the backup's file has changed since it was checked"))]
        }
        Ok((line, _)) => line.into_iter().flat_map(&requests).map(|(id, it)| Ok(request(id, it))).collect(),
        Err(error) => vec![Err(error)],
    })))
}
