//! Asks other nodes for code. Each has one question at a time of each urgency, and bounds its own answer.

use super::packs::Packs;
use super::{CodeMessage, Parcel, Urgency};
use crate::context::Link;
use crate::fast_paths::FastPath;
use indexmap::IndexSet;
use lanternfall_model::{MS, Map, Micros, NodeId, SECOND, Seeded, ShardId};
use lanternfall_script::CodeKey;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

const KEYS_PER_QUESTION: usize = 256;
/// Nothing is fetched in the background while the disk is this many scripts behind.
const UNWRITTEN_MAX: usize = 4 * KEYS_PER_QUESTION;

impl Urgency {
    /// A background answer may wait behind a snapshot.
    fn patience(self) -> Micros {
        if self == Urgency::Awaited { 250 * MS } else { 2 * SECOND }
    }
}

/// Code that a shard needs on this node's disk.
struct Wanted {
    shard: ShardId,
    sources: Rc<[NodeId]>,
    /// The position of the source that is being asked.
    turn: usize,
}

#[derive(Default)]
struct Source {
    waiting: IndexSet<CodeKey, Seeded>,
    asked: Vec<CodeKey>,
    /// When it counts as silent, if it has been asked.
    due: Micros,
}

#[derive(Default)]
pub struct Fetching {
    wanted: Map<CodeKey, Wanted>,
    sources: BTreeMap<(NodeId, Urgency), Source>,
    has_news: bool,
    /// The shards with code that none of their members has sent.
    pub given_up: BTreeSet<ShardId>,
}

impl Fetching {
    pub fn is_idle(&self) -> bool {
        self.wanted.is_empty()
    }

    fn ask(&mut self, source: NodeId, urgency: Urgency, key: CodeKey) {
        let source = self.sources.entry((source, urgency)).or_default();
        if !source.asked.contains(&key) {
            source.waiting.insert(key);
            self.has_news = true;
        }
    }

    pub fn ask_urgently(&mut self, source: NodeId, key: CodeKey) {
        self.ask(source, Urgency::Awaited, key);
    }

    pub fn want(&mut self, key: CodeKey, shard: ShardId, sources: &Rc<[NodeId]>) {
        if self.wanted.get(&key).is_none_or(|wanted| wanted.sources.len() < sources.len()) {
            self.ask_in_turn(key, Wanted { shard, sources: sources.clone(), turn: 0 });
        }
    }

    fn ask_in_turn(&mut self, key: CodeKey, wanted: Wanted) {
        let Some(source) = wanted.sources.get(wanted.turn) else {
            self.given_up.insert(wanted.shard);
            return;
        };
        self.ask(*source, Urgency::Background, key);
        self.wanted.insert(key, wanted);
    }

    fn ask_next_source(&mut self, key: CodeKey) {
        if let Some(wanted) = self.wanted.remove(&key) {
            self.ask_in_turn(key, Wanted { turn: wanted.turn + 1, ..wanted });
        }
    }

    pub fn note_answer(&mut self, from: NodeId, Parcel { urgency, found, missing }: &Parcel) {
        found.iter().for_each(|sealed| _ = self.wanted.remove(&sealed.key()));
        let Some(source) = self.sources.get_mut(&(from, *urgency)) else { return };
        source.waiting.extend(source.asked.drain(..));
        found.iter().for_each(|sealed| _ = source.waiting.swap_remove(&sealed.key()));
        let missing = Vec::from_iter(missing.iter().filter(|key| source.waiting.swap_remove(*key)));
        if *urgency == Urgency::Background {
            missing.into_iter().for_each(|key| self.ask_next_source(*key));
        }
        self.has_news = true;
    }

    pub fn flush(&mut self, packs: &Packs, link: &mut Link) {
        if self.sources.is_empty() {
            return;
        }
        let is_silent = |_: &_, source: &mut Source| !source.asked.is_empty() && link.now >= source.due;
        for ((_, urgency), source) in Vec::from_iter(self.sources.extract_if(.., is_silent)) {
            if urgency == Urgency::Background {
                source.asked.into_iter().chain(source.waiting).for_each(|key| self.ask_next_source(key));
            }
        }
        self.has_news = false;
        self.sources.retain(|&(node, urgency), source| {
            let is_background = urgency == Urgency::Background;
            if source.asked.is_empty() && !(is_background && packs.unwritten_count() > UNWRITTEN_MAX) {
                while let Some(key) = (source.asked.len() < KEYS_PER_QUESTION).then(|| source.waiting.pop()).flatten() {
                    match is_background && (packs.has_synced(key) || packs.unwritten(key).is_some()) {
                        true => drop(self.wanted.remove(&key)),
                        false => source.asked.push(key),
                    }
                }
                if !source.asked.is_empty() {
                    link.witness.note_path(FastPath::FetchedCode);
                    link.send(node, CodeMessage::Want(urgency, source.asked.clone()).into());
                    source.due = link.now + urgency.patience() + link.crowd_interval();
                }
            }
            !source.asked.is_empty() || !source.waiting.is_empty()
        });
        if self.sources.is_empty() {
            self.wanted.shrink_to_fit();
        }
    }

    pub fn deadline(&self) -> Micros {
        let silences = self.sources.values().filter(|source| !source.asked.is_empty()).map(|source| source.due);
        if self.has_news { 0 } else { silences.min().unwrap_or(Micros::MAX) }
    }
}
