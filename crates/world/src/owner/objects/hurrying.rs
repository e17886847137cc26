//! New code may mend the failed starts of a kind's objects, so those are tried again at once, a step's share at a time.
//! So are the repeating timers and watches that wait because their script was deleted.

use crate::context::Context;
use crate::owner::Owner;
use lanternfall_model::{Name, Set};

#[derive(Default)]
pub struct Hurrying {
    /// The kinds whose objects are being looked for among `parked`.
    kinds: Set<u32>,
    parked: Vec<Name>,
}

impl Owner {
    pub(in crate::owner) fn continue_hurrying(&mut self, cx: &mut Context) {
        let (Hurrying { kinds, parked }, later_kinds) = (&mut self.objects.hurrying, &mut self.code.scripts.rebound);
        if parked.is_empty() && !later_kinds.is_empty() {
            let waiting = self
                .schedule
                .queues
                .lines
                .keys()
                .filter_map(|line| line.closed_object())
                .chain(self.triggers.scriptless.objects());
            (*kinds, *parked) = (std::mem::take(later_kinds), waiting.cloned().collect());
        }
        for id in parked.split_off(parked.len().saturating_sub(self.books.capacities.due_per_step)) {
            cx.rows_walked += 1;
            if self.books.objects.get(&id).is_some_and(|object| self.objects.hurrying.kinds.contains(&object.kind)) {
                self.hurry_start(&id, cx);
                self.wake_scriptless(&id, cx);
                self.books.end_piece();
            }
        }
    }

    pub(in crate::owner) fn has_starts_to_hurry(&self) -> bool {
        !self.objects.hurrying.parked.is_empty() || !self.code.scripts.rebound.is_empty()
    }
}
