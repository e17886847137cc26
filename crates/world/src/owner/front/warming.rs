//! Loads what a queue's next pieces of work will need into the processor's cache.
//!
//! Most of an event's cost is its cache misses. Taken as the work comes to them, they follow each other. In short loops
//! over many pieces they overlap.

use crate::context::Context;
use crate::ledger::Object;
use crate::owner::Owner;
use crate::owner::schedule::queue::{Job, Work};
use lanternfall_model::protocol::Op;
use lanternfall_model::{Name, prefetch};

/// What is loaded much further ahead has left the cache again when it is needed.
const AHEAD: usize = 32;

impl Work {
    fn object(&self) -> &Name {
        match self {
            Work::Request(Job { object, .. })
            | Work::Timer { object, .. }
            | Work::Watch { object, .. }
            | Work::Sweep { region: object }
            | Work::Retry { object, .. } => object,
        }
    }

    fn runs_script(&self) -> bool {
        !matches!(self, Work::Request(job) if !matches!(job.op, Op::Event { .. }))
    }

    /// A handler that is offered something usually trades with its avatar, and any other reads it.
    fn likely_read(&self) -> Option<&Name> {
        let Work::Request(Job { op: Op::Event { avatar, offer: None, .. }, .. }) = self else { return None };
        avatar.as_ref()
    }
}

impl Owner {
    /// Returns how many of the queue's works are loaded.
    #[inline(never)]
    pub(super) fn warm_works(&self, position: usize, cx: &Context) -> usize {
        let works = self.schedule.queues.all[position].works.iter().take(AHEAD).map(|(_, work)| work);
        let count = works.len();
        works.clone().for_each(prefetch);
        cx.replicas.warm(works.clone().filter_map(Work::likely_read));
        self.books.objects.warm(works.clone().map(Work::object), Object::touch);
        self.books.holds.warm(works.clone().map(Work::object), |_| ());
        self.books.plans.warm(works.filter(|work| work.runs_script()).map(Work::object), |_| ());
        count
    }

    /// The same for its watches.
    #[inline(never)]
    pub(super) fn warm_watchers(&self, position: usize) -> usize {
        let watchers = self.schedule.queues.all[position].watches.iter().take(AHEAD).map(|(watcher, _)| watcher);
        self.books.objects.warm(watchers.clone(), Object::touch);
        watchers.len()
    }

    /// The same for its resumes.
    #[inline(never)]
    pub(super) fn warm_handlers(&self, position: usize) -> usize {
        let ids = self.schedule.queues.all[position].resumes.iter().take(AHEAD).map(|(handler, _)| *handler);
        let count = ids.len();
        let handlers = ids.filter_map(|id| self.running.handlers.by_id.get(&id)).map(|handler| &**handler);
        handlers.clone().for_each(prefetch);
        for handler in handlers.clone() {
            handler.draft.as_deref().into_iter().for_each(prefetch);
            prefetch(&handler.progress.waits[..]);
        }
        self.books.objects.warm(handlers.clone().map(|handler| &handler.start.event.object), Object::touch);
        for handler in handlers {
            let reserved = self.trades.reserved.get(&handler.start.event.object);
            std::hint::black_box((reserved, self.is_behind(handler)));
        }
        count
    }
}
