//! To end a deadlock, a letter may pass a handler that has caused it. If that handler then overwrote the letter's change unseen,
//! the update would be lost in silence. So it gets `conflict`, as a sleeper would.

use super::{Key, LOOK_COST};
use crate::ledger::{Footprint, Mode, Part, Use};
use crate::owner::Owner;
use crate::owner::running::handlers::Handler;
use crate::owner::running::turn::Actions;
use lanternfall_model::{Code, Error, Packed};
use lanternfall_script::{Call, Looks};

impl Owner {
    /// A letter that no client has begun has passed in a deadlock, and has used this.
    #[cold]
    pub(super) fn note_forced_pass(&mut self, key: &Key, used: &Footprint) {
        let Some(gate) = self.gates().by_object.get(key) else { return };
        let reaches = gate.ranks.all.iter().filter(|it| it.claim.has_reach()).map(|it| it.handler);
        for id in Vec::from_iter(gate.holders.iter().map(|it| it.handler).chain(reaches)) {
            self.schedule.queues.charge(LOOK_COST);
            if let Some(passed) = self.running.handlers.by_id.get_mut(&id).filter(|it| !it.notes.is_empty()) {
                passed.recall.unseen_changes.get_or_insert_default().join(used);
            }
        }
    }
}

impl Handler {
    /// For a turn that has ended, of a handler that such a letter has passed.
    #[cold]
    pub(super) fn check_overwrites(&mut self, looks: &Looks, patch: &Packed, actions: &Actions) -> Result<(), Error> {
        let unseen = self.recall.unseen_changes.take().filter(|_| self.has_gate() || self.reach_rank().is_some());
        let Some(unseen) = unseen else { return Ok(()) };
        let change = |part| Use::of(part, Mode::Changes);
        let rows_read = looks.stores.iter().filter_map(|(store, key)| Some((store, key.as_ref()?)));
        let rows_read =
            Footprint::from_iter(rows_read.map(|(store, key)| change(Part::Key(store.as_bytes(), key.as_bytes()))));
        let unseen = Footprint::from_iter(unseen.iter().filter(|used| !rows_read.has(*used)));

        let fields = patch.fields().map(|(field, _)| field);
        let fields = fields.filter(|field| looks.unread.iter().any(|it| it.as_bytes() == *field)).map(Part::Field);
        let rows = actions.calls.iter().filter_map(|(_, call)| match call {
            Call::Set { store, key, .. } => Some(Part::Key(store.as_bytes(), key.as_bytes())),
            _ => None,
        });
        let overwrites = fields.chain(rows).any(|part| unseen.has(change(part)));
        self.recall.unseen_changes = Some(Box::new(unseen));
        let problem =
            "a write or call that was in a deadlock with this handler has changed what it now sets; read that first";
        if overwrites { Err(Code::Conflict.because(problem)) } else { Ok(()) }
    }
}
