//! Gives a kind's whole code to the work that needs it, and makes that work's queue wait while the node reads the code.
//!
//! The work goes back to the head of its creator's queue, which then rests. So nothing overtakes it, and no object knows of the
//! wait. If the disk is slow or lacks the code, the shard's other members are asked, and so is the script's home.

use crate::context::Context;
use crate::fast_paths::FastPath;
use crate::ledger::Kind;
use crate::owner::Owner;
use crate::owner::code::scripts::homes;
use crate::owner::schedule::queue::Work;
use crate::request::Job;
use indexmap::IndexSet;
use lanternfall_model::{MS, Map, Micros, Name, NodeId, Seeded};
use lanternfall_script::{CodeKey, Script};
use std::sync::Arc;

/// A queue looks again after this long, and other nodes are asked if the code has not come by then.
const PATIENCE: Micros = 50 * MS;
/// Most old scripts are searched in less time.
const SEARCH_PATIENCE: Micros = 5 * MS;
/// A queue that waits for one script has the code for this many of its later works read with it.
const WORKS_AHEAD: usize = 256;

struct Load {
    since: Micros,
    last_missed: Micros,
    queues: Vec<usize>,
}

#[derive(Default)]
pub struct Loads(Map<CodeKey, Load>);

impl Loads {
    /// Forgets those that no queue waits for any more.
    pub fn expire(&mut self, now: Micros) {
        self.0.retain(|_, load| now < load.last_missed + 10 * PATIENCE);
    }
}

impl Owner {
    /// The code that the kind runs, if it has any and that is in memory.
    #[inline]
    pub(in crate::owner) fn loaded_code(&mut self, kind: u32, cx: &Context) -> Option<Arc<Script>> {
        self.code.scripts.kinds[kind as usize].whole.upgrade().or_else(|| self.link_code(kind, cx))
    }

    #[cold]
    fn link_code(&mut self, kind: u32, cx: &Context) -> Option<Arc<Script>> {
        let whole = self.code_in_memory(kind, cx).filter(|whole| !cx.searches.is_needed(whole))?;
        self.code.scripts.kinds[kind as usize].whole = Arc::downgrade(&whole);
        Some(whole)
    }

    fn code_in_memory(&self, kind: u32, cx: &Context) -> Option<Arc<Script>> {
        let logged = self.books.scripts.get(&self.books.kinds[kind as usize].code?.hash)?;
        logged.outlined().map_or(Some(logged), |key| cx.code.loaded(key)).cloned()
    }

    /// Says whether the kind's code is in memory, and must be searched before it runs.
    fn begins_to_search(&self, kind: u32, cx: &mut Context) -> bool {
        let unsearched = self.code_in_memory(kind, cx).filter(|whole| cx.searches.is_needed(whole));
        unsearched.map(|whole| cx.searches.begin(whole, &mut cx.link)).is_some()
    }

    /// The key of the kind's code, if it has any and that is not in memory.
    fn unloaded_code(&self, kind: u32, cx: &Context) -> Option<CodeKey> {
        let hash = self.books.kinds[kind as usize].code?.hash;
        self.code_in_memory(kind, cx).is_none().then(|| self.books.scripts.get(&hash)?.outlined())?
    }

    /// Begins to read the code of an object, and says whether that was needed.
    pub fn begins_to_load_code_of(&mut self, id: &Name, cx: &mut Context) -> bool {
        let kind = self.books.objects.get(id).map(|object| object.kind);
        kind.is_some_and(|kind| self.begins_to_load_kind(kind, cx))
    }

    pub(super) fn begins_to_load_kind(&mut self, kind: u32, cx: &mut Context) -> bool {
        self.loaded_code(kind, cx).is_none()
            && (self.begins_to_search(kind, cx)
                || self.unloaded_code(kind, cx).is_some_and(|key| cx.code.load(key, cx.link.now)))
    }

    /// For work that has just been taken from the kind's queue.
    #[cold]
    pub(in crate::owner) fn wait_for_load(&mut self, kind: u32, work: Work, cx: &mut Context) {
        self.rest_until_loaded(kind, cx);
        self.schedule.queues.put_back(self.schedule.queues.of_kind(kind), vec![work], cx.link.now);
    }

    /// For a rollback that has just been taken from its queue.
    pub(in crate::owner) fn wait_for_search(&mut self, job: Job, cx: &Context) {
        let queue = self.queue_of(&job.object).expect("the script has versions");
        self.schedule.queues.rest_for_code(queue, cx.link.now + SEARCH_PATIENCE);
        self.schedule.queues.put_back(queue, vec![Work::Request(job)], cx.link.now);
    }

    /// Says whether the kind's code is not in memory. If so, its queue rests.
    #[cold]
    pub(in crate::owner) fn rest_until_loaded(&mut self, kind: u32, cx: &mut Context) -> bool {
        if self.loaded_code(kind, cx).is_some() {
            return false;
        }
        let (queue, now) = (self.schedule.queues.of_kind(kind), cx.link.now);
        if self.begins_to_search(kind, cx) {
            self.schedule.queues.rest_for_code(queue, now + SEARCH_PATIENCE);
            return true;
        }
        let Some(key) = self.unloaded_code(kind, cx) else { return false };
        let load = self.code.loads.0.entry(key).or_insert(Load { since: now, last_missed: now, queues: Vec::new() });
        load.last_missed = now;
        load.queues.push(queue);
        let is_late = now >= load.since + PATIENCE;
        if !cx.code.load(key, now) || is_late {
            self.seek_code_elsewhere(kind, key, cx);
        }
        cx.link.witness.note_path(FastPath::LoadedCode);
        self.schedule.queues.rest_for_code(queue, now + PATIENCE);
        for id in self.schedule.queues.all[queue].objects_ahead(WORKS_AHEAD) {
            self.begins_to_load_code_of(&id, cx);
        }
        true
    }

    /// The object that a kind's code is from, and the other nodes that should have that code.
    fn sources_of(&self, kind: &Kind, cx: &Context) -> Option<(Name, Vec<NodeId>)> {
        let is_own = kind.code?.rank.0;
        let (id, _) = homes(&kind.creator, kind.script.as_ref()?).find(|home| home.1 == is_own)?;
        let listed = [self.books.shard, cx.link.routes.shard_of(&id)].map(|shard| cx.link.routes.members(shard));
        let mut nodes = IndexSet::<_, Seeded>::from_iter(self.code.copies.voters().chain(listed.concat()));
        nodes.shift_remove(&cx.link.me);
        Some((id, nodes.into_iter().collect()))
    }

    /// A new owner may lack code that the shard's other members lack too. They ask only each other, so it also asks the home's.
    pub(super) fn stock_from_anywhere(&self, position: u32, cx: &mut Context) {
        let kind = &self.books.kinds[position as usize];
        let key = kind.code.and_then(|code| self.books.scripts.get(&code.hash)?.outlined());
        if let Some(key) = key.filter(|key| !cx.code.touch(*key, cx.link.now))
            && let Some((_, nodes)) = self.sources_of(kind, cx)
        {
            cx.code.stock(key, self.books.shard, &nodes.into(), cx.link.now);
        }
    }

    fn seek_code_elsewhere(&mut self, position: u32, key: CodeKey, cx: &mut Context) {
        let kind = self.books.kinds[position as usize].clone();
        let ((id, nodes), code) = self.sources_of(&kind, cx).zip(kind.code).expect("it has code");
        cx.code.load_from(key, nodes);
        self.pin_script(&id, 0, cx);
        if let Some((_, script)) = self.best_copy(&kind, cx).filter(|(_, script)| script.hash == code.hash) {
            self.keep_script(&script, cx);
        }
    }

    /// This code has come into the node's memory.
    pub fn handle_code_loaded(&mut self, key: CodeKey) {
        for queue in self.code.loads.0.remove(&key).into_iter().flat_map(|load| load.queues) {
            self.schedule.queues.end_rest_for_code(queue);
        }
        self.code.lookups.note_loaded(key);
    }
}
