//! The copies of the ledger that backups are reading.
//!
//! An effect makes each copy and another drops it, so whoever loads the shard has the same ones. A copy shares all that has
//! not changed since, but a snapshot holds it in full.

use super::Ledger;
use bytes::Bytes;
use lanternfall_log::Machine;
use lanternfall_model::Slot;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::sync::Arc;

#[derive(Clone, Serialize, Deserialize)]
pub struct Cut {
    pub take: u64,
    /// Where its backup asks for it. In a split, the whole copy goes to the half with this slot.
    pub slot: Slot,
    #[serde(serialize_with = "as_snapshot", deserialize_with = "from_snapshot")]
    pub ledger: Arc<Ledger>,
}

/// With a format byte of its own, so that a later version can read it as it reads any older snapshot.
fn as_snapshot<S: Serializer>(ledger: &Arc<Ledger>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(&Box::new(Ledger::clone(ledger)).encode())
}

fn from_snapshot<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<Ledger>, D::Error> {
    Box::<Ledger>::decode(&Bytes::deserialize(deserializer)?).map(Arc::from).map_err(de::Error::custom)
}

impl Ledger {
    pub(crate) fn cut(&self, take: u64) -> Option<&Arc<Ledger>> {
        self.cuts.iter().find(|cut| cut.take == take).map(|cut| &cut.ledger)
    }

    pub(super) fn keep_cut(&mut self, take: u64, slot: Slot) {
        let ledger = Arc::new(Ledger { cuts: Vec::new(), ..self.widened().into_owned() });
        self.cuts.push(Cut { take, slot, ledger });
    }
}
