//! A repeating timer or a watch whose script has been deleted would fail for ever. So it waits here for a script.
//!
//! It stays in the ledger, due, and has no alarm. A new owner therefore finds it due, and puts it here again.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::schedule::queue::Work;
use lanternfall_model::{Map, Name};

#[derive(Default)]
pub struct Scriptless(Map<Name, Vec<Work>>);

impl Scriptless {
    pub fn keep(&mut self, id: &Name, work: Work) {
        self.0.entry(id.clone()).or_default().push(work);
    }

    pub fn objects(&self) -> impl Iterator<Item = &Name> {
        self.0.keys()
    }
}

impl Owner {
    /// The object has new code, or is going. Work that no longer applies is dropped when its turn comes.
    pub(in crate::owner) fn wake_scriptless(&mut self, id: &Name, cx: &Context) {
        let Some(works) = self.triggers.scriptless.0.remove(id) else { return };
        let queue = self.queue_of(id).expect("the caller found it");
        works.into_iter().for_each(|work| self.schedule.queues.push(queue, work, cx.link.now));
    }
}
