//! What letters are charged must be the size of the outbox.

use crate::invariants::{Findings, invariant};
use crate::owner::Owner;
use crate::owner::letters::outbox::size_of;
use lanternfall_model::Name;
use std::collections::BTreeMap;

impl Owner {
    pub(in crate::owner) fn check_letter_bytes(&self, findings: &mut Findings) {
        let (mut counted, charged) = (BTreeMap::<&Name, usize>::new(), &self.memory.letters);
        for (_, letter) in self.books.outbox.iter() {
            *counted.entry(&letter.sender.creator).or_default() += size_of(letter);
        }
        for (creator, bytes) in &counted {
            let is_right = charged.of(creator) == *bytes;
            invariant!(findings, "letters are charged what the outbox holds", is_right, "the letters of {creator}");
        }
        let is_right = charged.total() == counted.values().sum::<usize>();
        invariant!(findings, "letters are charged what the outbox holds", is_right, "the total");
    }
}
